# `job wait` made the export that had been refused as outdated

Bug 299, found while checking the fixes for 0.2.1. No release refuses a rewrite, so in 0.2.0 this is only bug 291.

**How it showed.** A rewrite of a table from itself was [refused](delta-rewrite-erased-appends.md), with exit code 1. A script then repeated the export with
`job wait --output`, as after any failed export. That erased the other writer's rows, with exit code 0.

**Cause.** The outdated result stayed in the cluster, and `job wait` did not know what its job read, which is [bug 291](job-wait-erased-commits.md).

**Fix.** That of bug 291: `job wait` refuses by itself. At first the refused client deleted the result instead. That broke the promises that a result is kept for
10 min and that `job wait` can write it elsewhere, and was undone.

**Test.** `job_wait_cannot_export_a_rewrite_that_has_been_refused` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None beyond that of bug 291. A `job wait` of release 0.2.0 still makes the export.
