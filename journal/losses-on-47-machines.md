# Losses on 47 and on 200 machines

**The question.** On one machine, a loss from 60% of the job onwards adds at most 0.5 s. There the survivors inherit the lost worker's cores, and
the network is free. What does it cost on 188 workers of 64 MiB on 47 machines, where 0.2.0 paid 8.5 s and the target is 2? And where does a clean
night's time go there? 47 machines are the fewest that can be compared with [the earlier runs](release-nights.md).

**The method.** There were 9.024 billion rows from seed 7919, in two replicas. A loss is one machine with its four workers, paused for the rest of the job.
Each figure is one run, from submit to saved output. Every answer had the reference digest, except that of the run without compression, which was not checked.

## Before any change

| Seconds | Clean | Loss after 9 s | 17 or 18 s | 24 s | 27 s |
|---|---|---|---|---|---|
| `7183a4f0` | 32.2, 31.4 | 35.4 | 36.4 | 34.6 | **42.3** |
| 0.2.1, afterwards on the same machines | 33.9 | | 37.0 | | Not recorded: the machines were given back before it had printed |

**What one machine had shown did not carry over.** A clean night gained 6%, and the worst loss cost 11 s.

**The late loss waited for nine stragglers.** Of the 96 lost splits, about a dozen went to workers that had no replica. Such a worker reads 256 KiB at a time, each
after the last has arrived, and took 1.3 to 2 s where a holder takes 0.2. Three seconds after the loss, repair began to copy the files that had one replica left, at full
speed and from the same holders. The nine reads that were still running then took 8 to 10 s. The holders had been idle for 5 s when the first of them got a speculative
attempt. Repair is left as it is, since a last replica comes before a job's time. The scheduler must not wait for such an attempt.

**The earlier losses cost a wave.** 1,122 tasks of 3.4 s are six for each of 187 slots, and seven for some of 183.

### Where a clean night goes

| Seconds | Work | Cores in user code, in the kernel, and idle or waiting |
|---|---|---|
| 0 to 5.5 | The map | 60%, 17%, 21% |
| 5.5 to 25.5 | The distinct stage, which receives 165 to 190 MB/s on each machine | 27%, 46%, 23% |
| 25.5 to 31 | Its last tasks, a merge level and the group stage | From 36% idle to 80% |

A machine uses about 89 core-seconds. The tunnel that carries these virtual machines' traffic takes 30 of them, the map 20, the distinct tasks 17, and serving and fetching
runs 16. So **no schedule can take under about 22 s here** with these bytes, and 40% off this night is out of reach on these machines. A row's 18.7 bytes are within 8% of
[the fewest that we have reached](row-bytes.md). The tail is what can be had cheaply.

| Trial | Seconds | Why |
|---|---|---|
| A reduce-side merge, so that the network works during the map | 38.6 | The network was busy for the same 23 s, and the count then took 10 more |
| No compression, which sent 220 GiB in place of 174 | 44.1 | The time follows the bytes. Repair after the last loss may still have been running |

## Further questions

1. Do [waves](counting-in-waves.md) pay on the scale model, whose disks are slow and separate, on clean and on bad nights?
2. Do the changes to placement and to the end of a stage remove the stragglers and the extra wave above? And how fast can these machines' network carry an all-to-all exchange by itself?
3. Does a spot night stay within 1.5 clean ones when links and disks are separate? That needs only 16 small machines.
4. What is the number on 800 workers of 64 MiB, with 38.4 billion rows? No code since `120d17b` has a valid clean night there, and only 200 machines can run it.

## The answers

Unless another commit is named, the build is `d7e4034b`. These were other machines than above, and their map was 13% slower. Each figure is one run.

### 188 workers

| Seconds | Clean | Loss after 8 s | 16 or 17 s | 27 s |
|---|---|---|---|---|
| `d7e4034b` | 35.2 | 37.8 | 40.1 | 36.4 |
| 0.2.1, later on the same machines | 35.3 | | 43.9 | 37.5 |

All were exact. **The worst loss costs 4.9 s against 8.6, which misses the target of 2, and a clean night has gained nothing.** No straggler recurred. But for 6 s after the worst loss the
machines worked at half their rate. One more night has no figure, because our script ran late and ended the cluster at 95%, after 38 s. There a loss after 17 s repeated 87 distinct tasks, and none ended for 8 s.

A plain all-to-all exchange of 768 KiB requests, with nothing else running, gave each machine 151 to 394 MB/s, and about 290 on average. The distinct stage gets about 160.

### Waves on the scale model

| Seconds | Direct | Waves |
|---|---|---|
| `97f5e1de` | 67.9 | 77.8. With a loss after 24 and 30 s, 79.8 and 79.1 |
| `d7e4034b`, which divides slots by blocked time and evicts by next use | | 71.4 |

All were exact. The model had promised 50 s. The waves' stage spilled 92 and 101 GB, so the checkpoints did not stay in memory, and the map ended after 68 and 63 s in place of 45.
With 2,256 ranges, the partials alone take 280 MB on each machine. **Two forms have missed, so the planner no longer chooses waves.**

### The spot night

16 machines of two cores each ran one worker of `bench/spot.py`, with its defaults and 160 million rows. Each machine served its own copy of the input as S3.

| Night | Seconds | Times the shared night |
|---|---|---|
| Alone, at `97f5e1de` | 72.7 | |
| Shared | 104.2 | |
| Seeds 1 to 4, all exact | 137.8, 126.2, 124.8, 129.2 | 1.32, 1.21, 1.20, 1.24 |
| Seed 5 | The statements succeeded, but **one of the small ones' saved tables was lost** | |

All three holders of a file were among the machines that vanished. That is beyond the promise of one machine, and it had [happened on one machine too](spot-night.md). This build lacked the later change that copies a file once
two holders have notice. We did not keep the logs, so we do not know whether that would have saved it. Three members that go within seconds and without notice still lose a file, so members do not belong on spot machines.

The ratios flatter us. Three statements of a twentieth each made the shared night 43% longer than the night alone, and 19% of its input was read again with no fault.

### 800 workers

There were 38.4 billion rows in two replicas, on 200 machines. The planner chose a reduce-side merge. The losses of two machines were fixed by the clock, and the first night overran, so each hit the night before its own.

| Night, in order | Seconds | Input read again | Checked |
|---|---|---|---|
| The leader gave up its place after 28 s, and two machines were lost after 80 | **124.6** | 202% | Exact |
| Two machines lost after 34 s. Four workers were excluded, at least two for full disks | 73.7 | 1.7% | No |
| Two machines lost after 37 s | 63.3 | 1.5% | Exact |
| Clean | 58.4 | 0.3% | Exact |
| Clean, while files were fetched from every machine | 76.6 | 5.6% | Exact |

**The target of 30 s is missed, and so is `120d17b`'s 40.7 s clean and 52.2 s with a loss,** which were measured on other machines. We did not run 0.2.1 here, so we cannot say how much of that is the machines.

- **The second leader peaked at 87 MiB, over its cap of 64.** The first peaked at 59, and no other worker passed 56.
- With every link busy, the detector found healthy workers' links at 10 to 20% of their peers'. One was the leader's own, so it handed its leadership over.
- The new leader then mapped the whole input again, and the loss made it do so once more.
- During the merge each machine received only 140 to 190 MB/s, and the nights with losses each had about 20 s in which nearly all cores were idle.

[A closer look](owners-that-fall-behind.md) explains the idle time, and shows that two of the three machines which were called slow really were.
