# Many small jobs could take the leader of a large cluster over its cap

Bug 1182, from an independent model tester's lead: with 250 small jobs on 1,000 workers, the leader reached 63 MiB of 64.

**How it showed.** Under a counting allocator, the scheduler of a job of one task on 1,000 workers took 384 KiB. The queue counted it as 1.1 KiB, and so could start 256 of them, which is 96 MiB. No real leader was seen over its cap.

**Cause.** The estimate left out the record and the copysets of each worker, the bits for pairs of workers, the running attempts and the result's files.

**Fix.** It counts all of them. A job is still *small* by what it takes beyond the workers' records, so small jobs pass large ones as before.

**Test.** `the_largest_job_fits_in_a_leader` in `crates/control/scheduler/tests/scale.rs` compares the estimate with the heap, for 48 jobs on 3 to 3,000 workers.

**Cost.** A leader of 64 MiB runs at most about 16 small jobs at once on 1,000 workers. One of 16 GB has room for a full queue.
