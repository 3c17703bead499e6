# A night without uploads or erasures never ended

Bug 2455, found by an independent model tester who used the product as a freight team would.

**How it showed.** Without a file of uploads, with an empty one, or without any list of erasures, every run of `night.sh` exited with 2.

**Cause.** The script always named both inputs, and their columns are inferred.

**Fix.** Without uploads there is no merge. Without lists, `erasures` is the empty folder with a declared column.

**Test.** `a_quiet_night_gets_its_totals` in `tools/reproductions/example_pipeline.py`.

**Cost.** None.
