# Exports ran again after a recovery

Bug 3260, found by an independent model tester of the operator's tools.

**How it showed.** On the new cluster, the retry of an old export replaced a correction, or delivered a removed output again.

**Cause.** `recover` kept only the ids of writes to tables, and only saves were checked against them.

**Fix.** It keeps every id that is published, publishing or closed, and the filter of old exports. From format 15 on, a cluster accepts no job whose id it has inherited. A retry that finds its receipt still exits with 0. An id that was only open is left out, since its night has yet to be written.

**Test.** `no_export_or_failed_request_runs_again_after_a_recovery` in `tools/reproductions/rescues.py`.

**Cost.** An export that had been allowed to publish, and never did, needs a new id. The inherited filter can now mistake the id of an export too.
