# A long night on separate machines

**The question.** Does a night of a quarter of an hour hold, clean and as a spot night? None has lasted much over two minutes. One machine cannot answer this: it has
no room for the input, and its workers share one disk and one network stack.

**The smallest cluster that answers it.** 16 machines of four cores and 16 GB, each with one worker of 8 GiB, so that most runs go to the disk. The rented night's link and disk are
scaled by a fifth, to 47 MB/s and 48 MiB/s each way. The cores are not scaled, so they limit nothing. The input is 11.2 billion scans, or 313 GB, and three other
statements of a twentieth of that run beside it. The command is `bench/spot.py`, with `--stores`.

**The input is real, and not a few files under many keys.** Copies with patched ids would keep the groups of a small sample, and would cluster the ids of each split, which flatters the gap coding.
So 16 machines of one core each hold a sixteenth of the files, and a relay beside each worker asks the right one. That costs a quarter more core-hours.

**The prediction, written first.** A worker reads 22.5 GB in all, which takes its link 480 s. With 0.3.1 it then receives 15.5 GB of runs, and with the link 75% busy the night takes 950 s.
The new build sends 11 GB, and takes 800 s. A spot night takes 1.55 times as long with 0.3.1, and 1.3 times with the new build.

## Measured

Each night ran once, on shared machines whose speeds differ. The links' shaper has a queue of 50 ms, and drops what does not fit.

| Build | Night | Outcome |
|---|---|---|
| 0.3.1 | Clean, the stores sending packets of 60 KB | **Given up** at 9% after 247 s, with 255 declared deaths and 20 leaders. No machine had failed |
| 0.3.1 | Clean, segments of 9 KB, as in all later rows | **Given up** after 1,553 s, at 69%, where it had been at 62% after 898 s. All 16 live workers had been declared dead |
| dc3fd52e | Meant to be clean, but one machine vanished after 448 s | **1,107 s, exact.** No other worker was declared dead. A worker peaked at 7,179 MiB, and the client at 26 |
| 2e4a6ad5 | Spot | **Spoiled.** It had finished 1,377 of 1,408 ranges after 1,258 s. A machine of the store then vanished, and the job waited for its files until they were reported missing |
| dc2d7097 | Spot | **1,326 s, exact.** A worker peaked at 7,176 MiB, and the client at 27. The store sent 365 GB |

**The prediction was wrong about 0.3.1, which does not hold.** Its downloads overflow the link's queue: 3 of 12 connection attempts were lost with large packets, and 1 of 20 with small ones.
A control connection that loses a few packets in a row backs off beyond the 3 s that make a death. One such death costs little, since the worker returns and its runs are adopted.
But a worker's *second* one within an hour marked it as one that keeps being lost, and then none of its runs was adopted. On a night of two minutes that never happens. Here the map of one worker after another was done again.

Two changes answer that, and the third row has both, so neither has a figure of its own here. [Control messages are retransmitted soon](data-gives-way-to-heartbeats.md), and a worker that
had stayed up for a minute keeps its runs. Part of the loss is the harness: the shuffle's own packets are still of 60 KB, and only 39 fit the queue.

| Stage of the third row | Seconds | Bytes a row | The first machine's link |
|---|---|---|---|
| Map | 701 | 14.1 | 94 to 100% busy, but for two dips |
| Distinct | 356 | 0.9 | 83 to 98%, while its disk read up to its limit |
| Group | 39 | | |

**The prediction of 800 s was missed by 38%.** The lost machine explains about 80 s. The larger cause is waste: the job took 408 GB from the store for an input of 322, where the lost machine had held about 14.
It started 1,052 of its 1,867 splits again, while the three small statements took within 0.5% of their inputs, or 14% for the one that met the loss.

**The likeliest cause, not yet confirmed, is preemption.** A statement of a twentieth of the size is owed nearly half of the slots, and takes each after waiting 200 ms. It gives them back at the end of each of its five stages.
The attempt that is cancelled has downloaded up to 96 MiB ahead, on the link that limits the night. With splits of 18 s, some slot of the 64 comes free every 0.3 s anyway. So a job that has already run for a minute could wait a few seconds for its share. [That was tried later](waiting-for-slots.md).

**Also seen.** Equal disks were called slow about six times in two nights, at 0 to 7% of their peers, mostly for four seconds. The spoiled night lost seven workers where six were planned.
The last lost nine: a minute after the planned election there was another, whose winner declared three live workers dead. [Lost SYNs can cause that](connecting-after-an-election.md).
The disks' verdicts have not been reproduced. A disk is judged by one trial of half a second, which counts only the bytes that complete, so one stall may be enough.

**The spot night has no true ratio,** since its build never ran a clean night. Its events were timed for one of 1,000 s. It took 1.2 times as long as the third row, which had an older build and a loss of its own.
It wasted far less than that row, although it lost six machines, so the later limit on downloads may have removed some of the waste. Its slow worker had 0.8 of a core, which hardly slows a machine that is bound by its link.

## A short night, which 0.3.1 can finish

The same machines rolled up 560 million rows alone, on workers of 1,800 MiB, with no faults. The builds took turns.

| Build | Seconds | Live workers declared dead | Checked |
|---|---|---|---|
| 0.3.1 | 80.9, 61.9, 58.2 | 3, 1, 0 | The last two were exact. The first ran out of time for its check |
| dc2d7097 | 49.3, 52.9, 60.6 | 0, 0, 0 | All exact |

The medians give 0.85 and the worst runs 0.75, but the ranges overlap. One earlier run of 0.3.1 is left out, because the machines began it 20 s apart, and it was not checked.
