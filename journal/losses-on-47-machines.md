# Losses on 47 machines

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
