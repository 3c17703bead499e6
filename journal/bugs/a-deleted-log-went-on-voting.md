# A worker whose data folder was deleted went on acknowledging entries

Found by an independent model tester of the core.

**How it showed.** The worker stayed `up` after its folder had been removed under it.

**Cause.** Its log was still open, so writes and fsyncs succeeded. A confirmed entry could then be on one disk fewer than a majority.

**Fix.** An append fails if the file has no name any more. The worker then acts as with a stalled disk: it acknowledges nothing, and is declared dead 11 s after the first entry that it cannot write.

**Test.** `a_log_that_has_been_deleted_confirms_no_write` in `crates/control/data-folder/src/log_file.rs`.

**Cost.** One `fstat` for each write of the log. An idle cluster notices nothing until its next entry.
