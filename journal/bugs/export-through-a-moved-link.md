# A Delta export through a moved link damaged its table

Bug 936, found by an independent model tester of lake tables.

**How it showed.** The commit went to one table and its files to another, so the first could no longer be read.

**Cause.** The writer resolved the path once, and the export's own code kept the spelling.

**Fix.** The export takes its folder from the writer.

**Test.** `an_export_through_a_link_that_moves_stays_in_one_table` in `tools/reproductions/late_results.py`.

**Cost.** None.
