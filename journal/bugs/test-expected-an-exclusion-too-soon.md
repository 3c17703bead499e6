# A test expected a short job to exclude workers that had not tried a task

Bug 364, a fault of the tests in `unfit.rs`. `workers_without_the_input_mount_or_with_a_stale_view_of_it_are_done_without` failed in five of eight runs on a heavily loaded machine.

**How it showed.** The job gave the right answer in about 3 s, but excluded one or none of the two unfit workers. In the three reports that were kept, it had made four to eight speculative attempts.

**Cause.** A worker starts a task only once it has applied the job's log entry, which must first be on its own disk. While a disk is slow, speculative attempts on other workers
finish a short job, and the unfit worker's attempts are cancelled before they fail. The job then knows nothing against it, and a long wait alone is rightly no reason to exclude a worker.
Delaying each fsync of the two unfit workers by 2.5 s makes the old test fail in the same way.

**Fix.** The system is unchanged. The short job keeps its input and its checks, but may leave one unfit worker unnoticed for each speculative attempt. A second job, which runs until it
is cancelled, must always exclude exactly the unfit workers, with the reason in its report and in `cluster status`. The test passes with the same delay.

**Cost.** Each case takes a few seconds longer.
