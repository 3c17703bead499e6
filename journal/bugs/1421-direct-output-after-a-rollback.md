# Old workers took over a job with direct output

Bug 1421, found by an independent model tester of the fixes to commits.

**How it showed.** Halfway through an upgrade, a worker was rolled back, or two upgraded ones died. Every nested time of a Delta commit was then nine hours off, as with 0.3.0.

**Cause.** The fix of [bug 1420](1420-an-export-mixes-two-builds.md) looked at the leader's build only when the job was planned. The job started again on 0.3.0 with the same plan.

**Fix.** Direct output also needs a finalized cluster, which no older release can lead.

**What failed.** The first fix accepted this as the choice of an operator who rolls back. The tester showed that two deaths are enough.

**Test.** `a_large_export_is_exact_across_a_rollback` in `tools/reproductions/mixed_builds.py`.

**Cost.** Until `cluster finalize`, a large result is stored in the cluster with its replicas before it is exported.
