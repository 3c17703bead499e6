# The drain of one of two workers does not end under steady load

Bug 480, which is open. It is a regression, probably from the fix of [bug 380](bug-drain-that-moves-nothing.md), and breaks promise 4.21.

**How it showed.** One of two workers was drained while six clients repeated small queries, saves and inserts. It was still draining after 40 s, and left 0.9 s after the clients stopped.
Under the same load, `cab29b02` and 0.2.0 took about 1 s, as did the drain of one of three workers. Two clients that only queried made it last 15 s. No job failed, and nothing was lost.

**Cause,** by reading the code. A draining worker takes a replica of each new result if no other failure domain can. Since bug 380 it must read each such file from the holder that stays, which takes
several sweeps of 0.3 s, and `report_settled` needs all of its files to be settled in one sweep. So the drain ends only if no result arrives for that long.

**Test.** `a_drain_of_one_of_two_workers_ends_while_jobs_run` in `tools/reproductions/saved.py`. It is racy, because a pause in the load lets the drain end.
