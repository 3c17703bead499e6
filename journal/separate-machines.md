# The rollup on separate machines, against `120d17b`

**The question.** What did the merged spills, the new row format and the changes to recovery gain where it counts?

All machines were shared four-core VMs, whose network runs on their own cores and carries 300 to 450 MB/s. Their speeds differ by up to twofold, and on most
occasions a few disks slowed to between a twentieth and a quarter of the others' speed for some seconds. A lost machine was paused for the rest of the job, and was drawn from a seed.
Times are from submit to saved output, and each is one run. Every answer was checked against the reference, except where the text says otherwise.

## 188 workers of 64 MiB on 47 machines

There were 9.0 billion rows in two replicas. The two commits took turns on the same machines, two nights at a time, each time with a newly generated table.

| Seconds | Clean | One machine lost at about 30% | 60% | 90% | Worst bad night |
|---|---|---|---|---|---|
| `120d17b` | 30.3 | 32.9 | 32.1 | 36.7 | 36.7 |
| `ce4eda1b` | 27.9 | 29.0 | 32.1 | 29.8 | 32.1 |

The losses were at fixed times, and the new commit was slower than expected, so its losses came at 27, 53 and 78% of its clean night.
**The ratio is 0.87, which misses the target of 0.75.** A loss costs at most 4.2 s, where 4.4 is allowed.

Processor time in user space fell from 43 to 33 s a machine. Time in the kernel, which is mostly the network, stayed at 34 to 37 s, and a row now takes 20.9 bytes in place of 19.3.
During the distinct stage the cores are about 72% busy, because each worker alternates between fetching a range and reducing it.

| Attempt | Result |
|---|---|
| The new row format, before its second round of tuning. 7.5 billion rows in three replicas | 27.6 s against 29.3 at worst, or 0.94 |
| A reduce-side merge, so that the network works during the map | 36.7 s clean and 31.8 with a loss, against 26.5 s directly. Most machines had finished by 27 and 25 s, and in both runs one owner with a slow disk set the end |
| Another 10% off the processor time of a row | 0.87, above |

**A wrong guess** was that the reduce-side merge would win here, since it makes less than half as many disk reads. It cannot move work away from a slow owner, and the direct exchange can.

### Other faults

These nights were at `ce4eda1b`, with 6.6 billion rows in three replicas, in this order.

| Night | Seconds | Allowed |
|---|---|---|
| Clean | 20.9 | |
| A rack of two machines lost at 50% | 22.4 | 28.0 |
| One machine lost at 40%, and another 3 s later | 21.9 | 28.0 |
| One machine lost at 50%, beside five small jobs a second | 24.7. The 115 small jobs took 0.87 s at the median, and 1.76 s at worst | 2 s for a small job |
| One machine given a tenth of its processor time | 21.8 | |
| The leader's machine lost at 50% | 23.5 | 28.0 |
| Clean, after all those machines had come back | 20.5 | 22.0 |

On 100 workers, at `de8b93ad`, a clean night took 20.2 s, and one with an early death took 19.1. With one machine at a tenth of its link it took 21.3 s, and at a tenth of its disk 20.9.
The link misses "its death plus 2 s" by 0.2 s, which is less than the noise. A slow leader was not tried. In all of these nights, only the slowed machines were called slow.

## The scale model

There were 47 workers of 1,800 MiB, 9.0 billion rows in three replicas, and disks limited to 125 MiB/s, at `9a33596`. Spare memory was not locked away, because the data bypasses the page cache, as the kernel's counters confirm.

| Night | Seconds | Target |
|---|---|---|
| `120d17b`, on an earlier occasion | 121 | |
| Clean. Each machine read 7.73 GiB and wrote 2.78, which is 1.13 times the necessary | 67.0 | 72 s, and 1.2 times |
| Clean, with the disks also limited to 3,000 operations a second | 68.5 | 80 |
| One machine lost at 29% | 68.7 | 73.4 |
| At 57% | **73.9** | 73.4 |
| At 86% | **75.2** | 73.4 |
| Clean, with no limit on the disks | 20.8 | |

The two later losses miss by 0.5 and 1.8 s. After the last one, every reducer waits 8 s: one to suspect the machine, and then its eight partners read its 5.1 GiB again, which takes their
disks at least 5.2 s. Before [the splits were spread evenly](copysets.md#sparing-the-partners-after-a-late-loss) that loss cost 10.6 s. More partners would shorten the wait, but would raise the chance of losing data.

## 800 workers of 64 MiB on 200 machines

`120d17b` had earlier rolled up 38.4 billion rows in 40.6 s, and in 52.2, 44.5 and 46.3 s with two machines lost at 30, 60 and 90%. This time there were 28 billion rows in three replicas, and
the machines could be had only once. **The measurement was flawed, as described below.**

| Night, in order | `ce4eda1b`, seconds | Checked | `120d17b`, seconds |
|---|---|---|---|
| Clean, just after the table was made | 59.2 | No | Not run |
| Two machines lost early | 34.1 | Exact | 75.6, not checked |
| Two lost in the middle | 33.4 | No | 77.2, not checked |
| Two lost late | 30.8 | Exact | No time was left |
| Clean and encrypted, just after every worker had restarted | 54.1 | Exact | Not run |

The script that drove the nights had all 200 machines list the tables every 3 s, and it ran out of time before it had checked every answer. Listing the tables looked up a session for each of 42,000 replicas, on the
leader's control thread. In the first night the leader could hardly hand out tasks, so the map took 25 s with the cores 15% busy. It was then called slow, and handed its leadership on.
It also **peaked at 81.5 MiB, over its cap.** On one machine, 200 clients that listed the tables at once unseated the leader of 800 workers. `de8b93ad` makes the listing cheap: 600 such requests then
take 1.7 s, with the leader at 29 MiB. [The memory went to replies](reply-memory.md), and that is fixed too.

`120d17b` ran under the same load, and was far slower than before on fewer rows. So **the ratio of 0.44 between the two columns is not evidence.** Against its earlier worst night, scaled to these rows, the ratio is about 0.9.

- **Scaling is missed.** The best night on 800 workers, 30.8 s, is 1.5 times the 20.2 s of 100 workers with the same data each. The target is 1.25.
- A worker made about 1,050 transfers, with a median of 740 to 770 KiB. At the cost model's 2 ms each, that is 7% of the job. Requests that carried no data were not counted.
- The busiest worker received 1.3 to 1.5 times the median, on machines that are not equal.
- The encrypted night had to make every connection anew, so it does not show what encryption costs.
- Ordinary workers peaked at 59 to 65 MiB, which led to [the discovery about large folios](large-folios.md). With that fixed, 100 workers on such VMs peaked at 55 to 56 MiB. 800 have not been run since.
