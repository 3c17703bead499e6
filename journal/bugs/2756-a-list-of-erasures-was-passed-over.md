# A list of erasures was passed over

Bug 2756, found by an independent model tester of lake tables and the examples.

**How it showed.** Beside one `*.csv`, a list named `X.CSV` or `x.csv.gz` erased nothing, and the night exited with 0.

**Cause.** The table is a glob, and nothing looked at the other files.

**Fix.** The night is refused if `erasures/` has anything else that is not hidden.

**Test.** `a_night_passes_over_no_list_of_erasures` in `tools/reproductions/example_pipeline.py`.

**Cost.** None.
