# Writes to a hung mount kept every upload buffer

Bug 2600, found by an independent model tester of the core.

**How it showed.** After the third or fourth time that a hung spill folder was mounted again, a task never ended, and every later job failed.

**Cause.** A buffer counts until its call returns, which may be never. A writer waited for one without a limit, unless there was an outage.

**Fix.** If no buffer has been taken for a minute, the wait counts as a failed write. The store is then given up as for any other.

**Test.** `a_writer_does_not_wait_for_buffers_that_hung_calls_keep` in `crates/data/spill-store/src/blob.rs`, and the long reproduction `workers_run_tasks_after_a_hung_spill_folder_was_mounted_again` in `tools/reproductions/hung_stores.py`.

**Cost.** Such a worker cannot write to the store until it is restarted, and each job that tries loses 30 s.
