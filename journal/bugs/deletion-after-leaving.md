# A drained worker deleted a replica between its removal and its exit

Bug 381, found by random drains among damaged replicas, in a cluster that was not finalized.

**How it showed.** A drained worker was removed while it was a holder of a file, and the message that makes it exit was late. It deleted its replica meanwhile. The other holders had lost theirs, so the file was gone from every disk.

**Cause.** A removal takes the worker off every list of holders. The worker took that for a move by its drain, after which it [deletes without reading the file from its holders](surplus-replica-was-the-last-intact.md).

**Fix.** A worker that its own catalog does not have as a member deletes nothing.

**Test.** `a_worker_that_has_left_deletes_nothing_before_it_exits` in `crates/control/control/tests/scenarios/repair.rs`.

**Cost.** A replica that such a worker would have deleted in its last moments [stays in its folder](drained-folder-keeps-replicas.md).
