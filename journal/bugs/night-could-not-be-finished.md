# The pipeline's night could not be finished after its input had changed

Bug 874, found by an independent model tester of release 0.3.0.

**How it showed.** After a failure and a late scan, every run of `night.sh` exited with 2.

**Cause.** Every step had one request id for good, and an id is refused once its input differs. The same held for late uploads and erasures.

**Fix.** Only the refund keeps a fixed id. It now comes first, and the merge refunds its own rows, so the merge may be repeated. Its id has the version of the uploads. A lake may have a file `id`, since a cluster now refuses one request id for two tables.

**Test.** `the_pipelines_night_can_be_finished_after_scans_have_arrived` in `tools/reproductions/monitoring.py`.

**Cost.** A second run repeats the other steps. The test that kills the leader during the merge's fourth job now waits for the night's sixth.

**Also considered.** The lake's path in the id would refund a night twice after a move, or under another spelling.
