# A test of the plug-in could take another thread for a worker that had ended

Found while checking the fixes for 0.2.1. The bug was in the test.

**How it showed.** On a busy machine, `test_workers_survive_the_loss_of_processes_and_end_with_spark` once found a worker alive about 20 s after it had killed that worker's executor.
But the cluster had lost its majority, which it does only if both of the two victims are gone.

**Cause.** The test looked for the worker's process id in `/proc`, which also answers for threads. That machine had 32,768 ids, and gave out about 2,000 a second.
The thread that had the id was not identified.

**Fix.** The test holds a pidfd of each worker.

**Test.** That test, in `spark/tests/test_embedded_workers.py`.

**Cost.** None.
