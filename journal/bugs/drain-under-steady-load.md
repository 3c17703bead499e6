# The drain of one of two workers did not end under steady load

Bug 480, a regression from the fix of [bug 380](drain-that-moves-nothing.md). It broke promise 4.21, and was in no release.

**How it showed.** One of two workers was drained while six clients repeated small queries, saves and inserts. It was still draining after 40 s, and left 0.9 s after the clients stopped.
Under the same load, `cab29b02` and 0.2.0 took about 1 s, as did the drain of one of three workers. Two clients that only queried made it last 15 s. No job failed, and nothing was lost.

**Cause.** A draining worker takes a replica of each new result if no other failure domain can. Since bug 380 it had to read each such file from the holder that stays, which takes
several sweeps of 0.3 s, and `report_settled` needs all of its files to be settled in one sweep. So the drain ended only if no result arrived for that long.

**Fix.** A file that is created during the drain counts as read, because its other holders have just written it. A drain has the same trust in the target of a move.
That leaves out the files that the worker finds at startup, and those that it fetches or rebuilds, which may be of any age. They are read as before, and jobs add none to them.
A surplus replica is still deleted only after a read, and the leader still waits for enough holders that stay.

**Test.** `the_drain_of_one_of_two_workers_ends_while_jobs_keep_ending` in `crates/control/control/tests/scenarios/repair.rs`, and `a_drain_of_one_of_two_workers_ends_while_jobs_run` in
`tools/reproductions/saved.py`. The scenario `a_worker_that_restarts_during_its_drain_reads_the_files_that_it_finds` checks that a restart does not make files count as new.

**Cost.** A drain does not find damage that such a file suffers after it was written, just as it finds none that follows its one read of an older file.
