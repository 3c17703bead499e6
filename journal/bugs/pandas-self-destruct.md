# `to_pandas(self_destruct=True)` crashed Python

Bug 987, found by an independent model tester of the clients.

**How it showed.** The program ended with a segmentation fault.

**Cause.** pyarrow frees the table under that option, and [the fix for nested integers](pandas-nested-integers.md) read it afterwards. So did any later use of the result.

**Fix.** The option is dropped, since the result keeps its table.

**Test.** `to_pandas_leaves_the_result_usable_with_any_option` in `tools/reproductions/connectors.py`.

**Cost.** None. A result's columns share one buffer, which is a mapped file if it is large, so the option freed nothing early.
