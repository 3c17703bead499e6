# Running the tests side by side

## The problem

`.ci/run` took 41 minutes on 32 cores, for about four hours of processor time. It ran lint, over 70 test programs, Python, two versions of Spark and the reproductions one after another, and most tests wait for timeouts.

## Options

| Option | Why not, or why |
|---|---|
| `cargo nextest` for Rust, beside a lane for each other language | Not built. The lanes would not know of each other, and nextest cannot give a test its own cores |
| One build folder for all checkouts | Not built. Cargo judges the workspace's crates by their files' times, so it could take another checkout's code for this one's |
| **One pool in `xtask` for the tests of all languages, and a cache of dependencies alone** | Chosen |

The pool has three kinds of job. Tests on virtual time run under `SCHED_IDLE`, and fill whatever is left. Tests that check a time or memory get cores that no other test uses. The rest share the other half of the cores.
The release build runs at the lowest priority, on all cores, while the Rust tests already run.

## Runs

The changes were not timed one by one.

| Run | Time | Failures |
|---|---|---|
| Built dependencies, beside heavy other work | 19.0 min | 10. Three were comparisons that reached their limit of 180 s on shared cores, and now have their own |
| The same with the longest tests first, beside less other work | 14.5 min | 7, none from a limit of time |
| A nearly quiet machine | 12.3 min | 2, both outdated expectations |
| A fresh clone with a full cache, on a quiet machine | 12.8 min | 1, a seed of the simulator |

A run with an empty cache was not timed. Compiling the dependencies takes about an hour of processor time more.

Running beside other tests found two races that had not shown before: the gateway counted one failure twice, and a statement that failed before it had a job looked like a forgotten job.
`a_skipped_fsync_is_caught` failed once, in the first run, with a cluster that never came back. It then passed nine times, and the cause was not found.

## Two races that came with statement records

Both tests passed four full runs and failed the fifth.

- The nightly script test read `state` from `job list`, which is now the statement's state, and got `running`. The likely
  cause is a client that was killed after it published its export and before it recorded that. The test now reads
  `job_state`, which is what it was written to check. The product is unchanged: such a statement is still listed as
  `running` after the script has succeeded, although its output is there. That is still to be fixed.
- The late request test held the first request that contained the SQL text. The statement's record contains that text
  too, and can be sent first. The test now holds the request that names the input file.

## Four tests that failed by chance

CI once refused a commit that had passed the same run here. Two more tests then failed in our next two runs. We reran none of them until we had its cause.

| Test | Cause | Fix |
|---|---|---|
| A job beside a worker that keeps restarting | A real livelock, which load hid. Each return of the worker cancelled the recomputation of its runs | In the scheduler. Such tests now have cores of their own |
| The page's sign-out | A poll was refused between the sign-out and its redirect, and reloaded the page | In the page |
| Spark's dynamic allocation | Judging by Spark's log, the query ended and its executor was removed before a new one had started a worker | The test pauses the query until a second worker exists. Its assertions are the same |
| The gateway's planners | `Path.glob` under `/proc` raises an error if any process on the machine ends meanwhile | In all three tests that did this |

Tests in real time now get three quarters as many places as the machine has cores. We did not add automatic retries, since they would have hidden the first two.
