# The example dropped a late scan without a flag

Bug 3234, found by an independent model tester.

**How it showed.** `night.sh` did not insert a scan that lacked `is_withdrawn`, and counted the scans of a depot that was listed twice double.

**Cause.** `NOT` of a NULL, and a join with a list that nothing keeps unique.

**Fix.** `IS NOT TRUE`, and one row for each depot. One that is listed in two regions counts as `unknown`.

**Test.** `a_night_counts_a_late_scan_without_a_flag_and_a_depot_that_is_listed_twice_once` in `tools/reproductions/example_pipeline.py`.

**Cost.** None.
