# A spill store that kept losing objects held a job until its limit

Bug 2002, found by an independent model tester of the shuffle.

**How it showed.** Another program kept emptying the folder. A job of 2 s redid 12,000 map tasks in four minutes.

**Cause.** An absent object was an answer, and so counted as a success of the store. Nothing counted a corrupt one.

**Fix.** A worker gives the store up, as after a long outage, once it loses an object that was written after an earlier loss. One accident may lose any number. A corrupt object counts when the holder checks its runs. The error of every such loss has a flag, so the scheduler can tell it from a bad disk.
Such a loss counts against no worker and no task. A job gives the store up for good once that has failed one task twice and a quarter of its tasks have been redone, and its tasks then tell their workers not to overflow.

**Test.** `a_job_goes_on_in_passes_if_the_store_keeps_losing_objects` in `tools/reproductions/full_stores.py`, which takes 13 s with its control, and `a_store_is_given_up_once_it_loses_what_was_written_after_a_loss` in `crates/data/spill-store/src/health.rs`. The job's side has `a_job_gives_up_a_store_that_keeps_losing_its_runs_and_blames_no_worker` in the scheduler's `tests/faults/saving.rs`.

**Cost.** Two accidents within 16 minutes rest the store for 30 s. Each segment of a transfer has one more byte. Two errors have one more field in format 15.
