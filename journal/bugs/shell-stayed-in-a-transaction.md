# The shell stayed in a refused transaction that had been ended

Bug 1361, found by an independent model tester of the last fixes, as a lead. The fix of [bug 1273](shell-ran-a-refused-transaction.md) caused it.

**How it showed.** After `COMMIT AND NO CHAIN` or `ROLLBACK /* back to the start */`, the next statements were still refused. So were those after a fragment that began with `start_date`.

**Cause.** The shell looked for `TO` and `CHAIN` anywhere in the text, and split words at `_`.

**Fix.** It uses the SQL tokenizer, and looks for `AND CHAIN`.

**Test.** `the_shell_goes_on_after_any_end_of_a_refused_transaction` in `tools/reproductions/connectors.py`.

**Cost.** None.
