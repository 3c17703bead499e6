# A value can be saved that the same workers cannot read

Bug 1302, found by an independent model tester of the operator's tools.

**How it showed.** Workers of 256 MiB saved a string of 9 MiB. Queries of that column then failed, and asked for more memory. Larger workers and `table get` return the value.

**Cause.** The input had the value in a dictionary, which is read in place. The saved file has it in a compressed page, from which it is copied, and the scan's 15 MiB must hold both.

**Fix.** None: this is open. The limit is now in the SQL reference. Two fixes were weighed and not built. A refusal in the writer would fail saves that work in 0.3.0, and the writer does not know which workers will read. A retry with a larger share for the scan changes the budget of every operator behind it, which is too much risk to the memory cap for a clear error.

**Test.** `a_saved_long_value_is_readable_or_refused` in `tools/reproductions/long_values.py`. It is expected to fail.

**Cost.** None.
