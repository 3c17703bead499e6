# The time before the first task

**The problem.** On 264 to 800 workers, 1.5 to 2 s passed between the rollup's command and its first task, and nothing said where.

## Where it goes

A client that printed the time of each request ran the rollup with `--save` and `--request-id`. These are milliseconds.

| Step | 264 workers on 66 machines, compact | 800 processes on one busy machine, plain, median of 5 | The same, with the first two changes below |
|---|---|---|---|
| Starting, parsing and finding the leader | 30 | 15 | 15 |
| Has the request id passed to another job? | 14 | 55 | 50 |
| Resolving the names | 32 | 102 | 66 |
| Opening the table | 24 | 72 | 1 |
| Binding | 13 | 9 | 4 |
| Is this a retry? | 14 | 66 | 60 |
| Sampling and planning | 290 | 462 | 436 |
| **Until the submission** | **423** | **856** | **732** |
| Logging the plan | 97 | 72 | 75 |
| From the job's end to the exit | 50 | 145 | 128 |

**The 2 s did not come back.** On the 66 machines the first task began after 0.55 to 1.0 s. The earlier nights had inserts, reads and digests running on the client's machine, which is our guess at the rest.
The one machine had a load of about 100 and a client's link of 1.2 Gbit/s. Its kernel cannot delay packets. Only the rows for opening and resolving differ by more than its noise.

- **Confirmed reads.** Each of the four sends a message to every member, and the next round waited for 0.1 ms a member. That is 80 ms at 800.
- **The sample** is 19 MB in 300 reads. A compact shuffle's large sample makes that 53 MB in 535, and already runs beside the analysis. So planning took as long as the client's link needed, at 200 MB/s. It takes no more processor time for 800 workers than for 8.
- **The plan** has 23 KB, or 110 KB if it is compact. The leader sends it to every member, in entries of 48 KB one after another.
- **A list of 19,200 files** cost the leader 37 ms to open and 58 ms to accept, and each worker 10 ms.
- **The end** is one more entry in the log, which the promise of a save needs.

## What was tried

| Change | Gain | Kept |
|---|---|---|
| Open a table's state without a confirmed read, and build its list once in place of four times | 70 ms at 800 workers, and about 25 ms more for 19,200 files | Yes. A state's files never change, and renewing its lease was not confirmed either |
| Let four rounds of reads follow each other without a gap | 40 ms. We had expected 240, but a round itself took 50 ms | No. With its other timing, seed 43 of `many_lasting_broken_links_are_found_together` takes over 300 s. We did not find out why, and it may show a fault of the search for links |
| Read no second block ahead in a sample | 12.3 MB in place of 18.8, and an eighth less processor time, but no time: columns with dictionaries then need three reads in a row | No |
| Plan while asking whether this is a retry | At most 60 ms, by the table | Not built. A retry would have to kill its planner, and errors would change their order |
| Start the map before the plan is logged | At most 0.4 s | Not built. The sample fixes where each row goes, so early tasks would have to be redone |

## What stands in the way

About 0.5 s is left on 264 workers, which is 1% of the night on 800. Over half is the sample and the plan's size, so both belong to the price of a compact shuffle. Taking the sample on the holders would spare the client's link, but needs a job of its own before the first.
