# A job was blamed for a crash that an ended job had caused

Found by the simulator, in seed 370 of `a_task_that_crashes_workers_fails_only_its_own_job`, after another change had dealt that seed anew. It has not been seen in real processes.

**How it showed.** A sound job failed because one of its tasks had "crashed 5 times", against promise 4.14. Other jobs' requests had crashed all five workers.

**Cause.** A crash in a thread that serves other workers is conclusive only if no other job is open. But a job's tasks run on until their workers hear of its end. One of them crashed a peer 0.5 s after its job
had failed, when that peer knew of only the sound job. One conclusive crash makes all the others of that task count.

**Fix.** For this purpose a job that has failed or been cancelled counts for 7 s after its end. By then a worker has cancelled its tasks or has been declared dead. The ends that a restarted worker replays from its log do not count.

**What failed.** At first every job counted so. An independent model tester of the fixes then showed (bug 4132) that beside one tiny save a second, no such crash was conclusive, and one task crashed eight workers.
A job that has succeeded has run all its tasks to their ends, so it no longer counts. A limit on inconclusive crashes was not added, because it would fail sound jobs like this one.

**What is left.** A worker is not told the outcome of an unlogged job, nor an elastic worker that of any, so those ends do not count. A worker that is paused or cut off for longer can send such a request later still. Its peers have dropped that job's runs by then, so they only refuse it.

**Cost.** A job whose requests crash only its peers is tried again if that happens within 7 s of another job's failure, as it is while another job is open.

**Test.** `crates/control/control/tests/scenarios/crashes.rs`.
