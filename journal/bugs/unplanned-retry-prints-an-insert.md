# The retry of an INSERT whose input was gone tried to print rows

Bug 721, found by an independent model tester of changes to tables.

**How it showed.** With `--format`, every retry exited with 4.

**Cause.** Only a statement that could be planned was asked whether it has a result.

**Fix.** An unplanned retry takes that from the parsed statement.

**Test.** `an_insert_can_be_retried_with_a_format_after_its_input_is_gone` in `tools/reproductions`.

**Cost.** One more parse in such a retry.
