# An object store as one more place for runs

**The problem.** A rented machine of four cores has a disk of about 237 GB, or none, and its share of the 100 TB night's shuffle is 313 GB.
Such a job read its input again in passes, workers without disks got no tasks, and a fleet that turned over once a night never ended.
Recomputation is still the cheapest on an ordinary night, so the store is off by default, and disks come first when it is on.

## The design

**Readers never go to the store.** Three designs were weighed, and only the last was built.

| Design | For | Against |
|---|---|---|
| The store is a holder, and each task reads it | Each byte crosses the network twice: up and down | A task wants about 3 KB of each map run for each bucket. No layout that one writer can make alone gives it 1 MB. Every task needs every run's index |
| The same, with slabs that a reader's slots share | Two crossings, and large requests | A worker's slots must take adjacent ranges together, so placement, splitting, speculation and the fetcher all change |
| A worker serves what is in the store | The fetcher, redirects, coverage and lineage are unchanged. One worker sees all the reads of an object, so it can read ahead for every task | Four crossings. Where the link is the limit, a night without disks takes longer |

- **Overflow** is below the run. `RunFile` may be a *blob*, and so an eviction or a spill goes to the store when the disk is short. That serves
  joins, windows and sorts with no code of their own. The scheduler only stops planning passes, and stops steering tasks away from full disks.
- **Saving** copies a whole run, and then a manifest. The leader keeps two bits for each task. When a run loses its holder and has no spare, a
  live worker *opens* it, and is its holder at once. A reader that arrives first is told to ask again, which avoids a new task state.
- **What is saved** follows the rule for copies, with the store in place of a second worker. A leaving worker saves its runs. A job writes through
  after it has lost two workers and an eighth of its fleet. That threshold is a guess, and no other was measured.
- **Opened runs are spread** when workers arrive. Otherwise the three members that survive a mass loss would carry the rest of the shuffle.

**Large requests.** Eviction to disk takes the longest logs, wherever their buckets are. Eviction to the store takes the buckets in turn, so an object holds
neighbours. The first read of each MiB fetches all of it, and it stays until each byte has been read once. An LRU cache would fetch ten times the data
as soon as it was too small. This falls back to exact reads.

That works only while a worker's share of the ranges in progress fits in the memory for reading ahead. At the target that share was 800 × 3.5 GB ÷ 200 =
14 GB, against 5.4. So the planner makes ranges smaller if it expects to read from the store: about 0.7 GB, and 90,000 of them. **By arithmetic only,** a night without disks then
takes 60 million reads of 1 MiB ($24 at recalled list prices) and 7.5 million writes of 8 MiB ($37). The earlier estimate for slabs was $21. Larger parts would save most of the second sum.
A job that begins to write through only after its losses has the usual large ranges, and smaller reads.

**Nothing in the store is trusted.** Blocks have checksums, but their seed is the job's id XOR the attempt's, which repeats across clusters. So each part is
masked with a key from its random name, and any other object unmasks to noise. A manifest's checksum is seeded with its cluster, job, submission and attempt.

**Deleting.** A worker must not delete its saved runs, since it may be leaving. The leader lists the cluster's folder after each job and at growing intervals, and deletes the jobs that
were accepted before its catalog's version and are not open. That is safe even for a deposed leader, and needs no record of what was written.

**Outages.** For 30 s readers and writers wait. After that the worker reports that it has no store, its runs there count as lost, and the job goes on in passes.

## Measurements

`bench/spill_store.py`: the rollup on 192 million rows, with 3.9 GB of runs. Three members and five elastic workers each have 256 MiB and 0.3 cores, and the store has 30 ms of latency.
**Each figure is one run of a lightly optimised build, on a machine whose load was two to five times its cores.** A clean night took 36 s in the first round and 51 s in the second. So trust the requests and
the bytes, and not the times. A slow build also makes the store look cheaper than it is. Every night that ended was exact, and no worker passed 190 MiB.

| Night | Without a store | With it, in two rounds | Target | Writes | Reads | Median read |
|---|---|---|---|---|---|---|
| Clean | 1 | 0.92 | 1.03 | 306, 0.3 GB | None | |
| Clean, writing through | | 1.06 | | 2,534, 4.0 GB | None | |
| No disks, but 160 MB on each member | No end in 3 | 1.50, 1.27 | 1.3 | 2,863, 3.9 GB | 4,079, 3.4 GB | 1.05 MB |
| The elastic workers replaced once a night | 1.36 | 1.71, 1.40 | 1.6 | 2,328, 3.9 GB | 5,926, 1.2 GB | 0.19 MB |
| Twice a night | 1.54 | 1.73 | 1.6 | 2,316, 3.9 GB | 10,175, 2.0 GB | 0.20 MB |
| The same, with 15 elastic workers of 18 | No end in 3 | 2.42 | 1.6 | 2,722, 4.0 GB | 49,197, 5.0 GB | 0.07 MB |
| All of them lost at 80%, writing through | 1.41 | 1.57, 1.21 | 1.35 | 2,536, 4.0 GB | 6,042, 1.0 GB | 0.11 MB |

- **The target for a fleet that is replaced twice is missed,** and the others fall within the noise on either side. The requests are those of the second round.
- While three workers in eight stay, recomputation is as fast as the store. The store wins when nearly the whole fleet turns over, because that night ends.
- Reads of saved runs are small. Each run is a blob of its own, so a worker needs a MiB for each run that it has opened, and one of 256 MiB has 33. A worker of 16 GB has 5,000,
  which is untested. Those small reads, at 30 ms each, are the likeliest cause of the miss.
- The first step has no figure of its own. Its night gave 0.87, because the machine's load fell and the loss came at the job's very end. A test shows only that the saved ranges are read.
- The smaller ranges have no clean comparison either. Overflow had a median read of 1.05 MB without them too, at 48 million rows.

The history checker found no broken promise in 3,735 calls, with every run saved, under the turnover and the mass loss of elastic workers and a power cut.

## What went wrong

| Symptom | Wrong guess | Cause, and the remedy |
|---|---|---|
| Three of 2,500 simulations never ended. The first 400 had passed | A reader that waits for a redirect | The leader had started 160,000 attempts of one task. In a mass loss a run was given to a worker that was lost in the same step. The command briefed that worker on the job although it had no session, so when it returned it was never told, and refused each task at once. A copy could have done the same. Only a session is briefed now |
| Without disks, a job of 48 million rows had 450 ranges in place of 48 | | The planner fits a range in a quarter of a disk, for passes. It now sees the store |
| A store that failed for good held up a job for 127 s | | Each worker found the outage only when it next needed the store, and then waited its own 30 s. During a job each now makes one request every 10 s, and the wait counts from the start of the request that failed |
| With SeaweedFS, small objects outlasted their job | The sweep | A new server held the first writes for over 15 s. Each check had a new name, and its write arrived after it was given up. A process now has one name for its checks, and deletes it again 30 s after an outage |
| Once in CI, a job that wrote through mapped 18 splits again after its elastic workers were replaced | A race in the test, which waits one second for the leader to hear of the saves | Found by reading, and shown in the scheduler's model: when the survivors hold most runs, the rule that maps splits again on newcomers deleted saved runs too. Those are now opened elsewhere. Only retiring them was tried first, and left the running readers on the old links, for a night of 76 s |

## A test that required unneeded runs

`notice_and_losses_make_a_job_save_its_runs` failed twice in CI with "the job does not write through". Eight copies on eight busy cores showed it in 2 of 16 runs.
The guesses were a lost request to save, two deaths counted as one, and a change of leader. The logs showed none of them.

In both runs the worker that got notice saved its runs within a second, but was in one of the last merges. It finished that after 7 s, and served the reader of its output for 4 s more.
So it left when 13 of 14 ranges were done and saved. The test then killed two workers, and the job counted both losses, but no run of the map was to be read again. It ended with 20 manifests, and without redoing a task.

| Option | Why not |
|---|---|
| Save the runs that nothing will read | It writes most of the shuffle for nothing, and the job may still end first |
| Cancel a leaving worker's attempts and redirect its readers | It throws work away within the grace period, and the notice may still come at the end of the merges |
| [Replace the test](replaced-tests.md#saving-runs-after-a-notice-and-two-losses) | Chosen |

## Not done

- A task's own spills, and the drafts of result files, still need a local disk.
- The counts of requests are in the workers' logs, and not in the job's report.
- A run that overflowed through eviction is read back and written again if it is saved.
- A new leader does not list the store, so the runs of workers that were lost together with the old one are recomputed.
- Nothing was built or run for Arm. The project needs Rust 1.95, and conda-forge has that target's library only up to 1.94.

## The exact rules

The manual of 0.4.0 leaves out these details.

The store's client and buffers take about 7% of a cap of 1 GiB, and 2% of 16 GiB. Reading ahead borrows up to half of the memory for runs. A worker
whose store does not answer at its start logs an error, and uses the store once that answers. A new leader learns of saved runs from the workers that
serve them. A job's objects are under `CLUSTER/JOB-VERSION/`, and if the whole cluster was killed, they are deleted once it is back.
