# An interrupted retry denied its request's lake commit

Bug 711, found by an independent model tester of changes to tables.

**How it showed.** Ctrl-C during the retry of a committed INSERT gave exit code 1.

**Cause.** Only the output and the cluster's jobs were asked about other attempts, and a lake change is in neither.

**Fix.** A request with an id that may be a lake change has an unknown outcome if a fault or Ctrl-C ends it before its table has been asked.

**Test.** `an_interrupted_retry_does_not_deny_a_lake_commit` in `tools/reproductions`.

**Cost.** A query with a request id and no destination also exits with 4 if it is stopped that early.
