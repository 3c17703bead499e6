# A new leader of 800 workers went over its cap, and mapped the input again

**The problem.** The rollup of 38.4 billion rows ran on 800 workers of 64 MiB, on 200 machines with tight disks. At 28 s the first leader, whose peak
was 59 MiB, handed over. The new one peaked at 87 MiB. It mapped the whole input again although the merges were nearly done, and a third time after 80 s,
when 8 workers had just been lost. A later clean night had a leader of 52 MiB.

**The method.** The scheduler's `night` model ran with 800 workers, 19,200 splits and 43,200 merges (the real job had 32,759). It was given a change of
leader, a limit on space, and an allocator that counts only what the scheduler allocates. No real leader was profiled, so both causes below fit the real
night, but were not observed in it.

| Night in the model | The scheduler's peak | Map attempts | End |
|---|---|---|---|
| Clean | 6.6 MiB | 19,200 | 46.7 s |
| 8 workers lost at 20 s | 10.9 MiB | 19,387 | 49.4 s |
| 8 workers lost at 33 s | 8.1 MiB | 19,387 | 47.6 s |
| A new leader at 30 s, which is offered the whole space | 6.6 MiB | 19,200 | 47.5 s |
| The same, offered only what is free, as a real one is | 13.4 MiB | 57,600 | Stopped unfinished after 110 s |
| The same, if it adds what the job holds to its first offer | 6.6 MiB | 19,200 | 47.5 s |

The space in the last three rows is 2.5 times the map's output.

## The memory

**Wrong guesses:** split tasks' lists of inputs, redirects, and adoption's candidates. The whole scheduler never passed 13.6 MiB, even with 5,900 attempts
at fragments. It took 2.7 MiB once it had been told of 65,805 runs, because it keeps one coverage for each batch. Passes add 7 MiB.

**The likely cause is the reports that wait to be adopted.** Every worker sends a new leader all its outputs at once, and each merged run carries its
batch's whole coverage: 232 spans on average, and 10 million in all. A span takes 2 bytes on the wire and 8 in memory. In batches of 32, the model's outputs
are 24.5 MiB encoded and 99.3 MiB decoded, which is 4.05 times as much.

`Server::serve_peer` reserves a frame's *encoded* size, decodes it, and then waits for room in the driver's queue. So 128 queued messages and one for each
of 800 connections can be held decoded. At 10 KiB each, they fill the 7.7 MiB that frames may take, and then really take **31 MiB**. The two real leaders
differed by 28 MiB. The reservation is the same at `7183a4f0`.

**It was then reproduced with real processes.** The reports grow with the workers times the splits, and only if a batch's splits are scattered, as those of a stored table are. With 160 workers and 30,000
splits of a folder, the new leader peaked at only 22 MiB. So 200 workers rolled up a table of 24,000 tiny files, with a planner that was patched to give the large job's shape. The leader was paused after 80% of the merges.

| One run each | The new leader's peak | The old leader when idle |
|---|---|---|
| Before | 38 MiB | 17 MiB |
| With the three changes below | 20 MiB | 17 MiB |

- A frame waits in its encoded form, and the driver decodes one at a time. So the reservation is exact, whatever the fleet and the message. Reserving five times the size would have been a guess, and would not have fitted a snapshot.
- A worker that begins to lead a large cluster stops its executors before it reads any large frame. An idle executor kept its pages for 2 s, and the real sync took 0.44 s. Our tasks were too small to show this gain.
- The clones of a coverage share its spans. The leader had copied a batch's coverage into a task of every worker, and its limit on unacknowledged commands did not count those copies.

The changes were not timed separately. A new leader of 800 idle local members peaked at 12 MiB, so sessions and connections are not the problem.

## The second and third maps

**Wrong guess:** that merged runs are not adopted. With the whole space on offer, all 43,021 were kept.

A job's space is the most that it has been offered, and an offer is what is free *now*. The first leader sees the disks before the job writes to them. A new
leader sees them with the job's runs on them, and then counts those runs against what is left. If they take about half of the space or more, it finds that
the job does not fit, and starts [passes](passes.md). The first pass deletes every run of the exchange: 19,200 of the map and 43,021 merged ones.

The third map is the second pass. The model runs it with no loss at all, so the 8 lost workers need not have caused it. Passes also make transfers smaller.

**The remedy** is to add what the job already holds to a leader's first offer, as in the table's last row. Runs that are in memory then count twice, because
the offer includes all the memory for runs. If the disks fill for that reason, passes start as before. Runs that are reported after the first tick are not added.

With real processes and ample space, new leaders of 160 and of 200 workers read under 0.2% of the input again, and the answers were exact. On eight workers whose runs filled 50 and 64% of their disk, a new leader started no pass, and read 0 and 2.9% again. We had no build without the remedy to compare with.

From the code, a new leader still recomputes more than it must in two cases: it drops the runs of an earlier leader's pass, and all fragments.
