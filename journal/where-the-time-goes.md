# Where the time goes on 800 workers

This is the night of 0.4.0. [A later entry](twice-the-limit.md) has the present one.

**The questions.** What is the number now, and where does its time go? It was 54 s with two machines lost, and 68 s with the leader lost. The target is 35 s for the worst of three
bad nights. `120d17b` once took 41 s on other machines, so have we regressed? No build since 0.3.0 has run at this size.

**The smallest cluster that answers them.** 200 machines of four cores, each with four workers of 64 MiB, and 38.4 billion rows (1.1 TB) in two replicas. The exchange's topology changes above about 200 workers,
and the tail of a stage grows with the number of machines, so fewer would answer another question. The 40 TB night needs 800 larger machines, which cannot be had.

**The prediction, written first.** The cost model gives 28 s, and was 44% too low here before. The compact shuffle moves a third fewer bytes, and the merge was bound by the network. So we expect 42 s for a clean night and 52 s with the leader lost,
against 55 and 68 s for 0.3.1. We expect `120d17b` to be no faster than 0.3.1 on the same machines.

**Written before the second visit.** The first showed two faults of the planner, and our own script spoiled its comparison. With both mended, the new build has 0.3.1's plan, so we expect equal clean nights. We expect a loss to cost less.

**Written before the third visit.** At half the size, the compact shuffle with a reduce-side merge took 0.89 of the plain one's time, so the planner now chooses it. Does that hold at full size, and with losses?
We expect 52 s for a clean night and 60 s with the leader lost, if 0.3.1 takes about 68 s again.

## The answer

**The target of 35 s is missed. The worst of three bad nights took 73.9 s, against 69.1 for the worse of 0.3.1's two, so the number has not improved.** Clean nights and those that lost two machines took 0.87 of 0.3.1's time.
The cause is not shown: both builds have the same plan, each figure is one run, and 0.3.1's three nights all came first, when the table was newest.

These are seconds from the command's start to its saved output. Each visit had other machines, so compare only within one. The builds ran one after the other on the same folders, and not in turns. A lost machine was paused for the rest of its night.
Every result in this table had the reference digest.

| Visit | Night | 0.3.1 | New | The new build's plan |
|---|---|---|---|---|
| 2 | Clean | 70.9 | **61.9** | Plain, with a reduce-side merge, as in 0.3.1. **This plan is released.** The build was `30cd7ae8`, which lacks the last changes to preemption and to slow owners |
| 2 | Two machines lost after 30 s; after 42 s | 66.9; not run | **58.3; 59.6** | The same |
| 2 | The leader's machine lost after 30 s | 69.1 | **73.9** | The same |
| 2 | Clean | | 60.9 | Compact, with a grid |
| 2 | Clean, half the rows, the two plans in turns | | 31.6, 30.0 | Plain, with a reduce-side merge |
| 2 | The same | | 28.2, 26.7 | Compact, with a reduce-side merge |
| 1 | Clean. Both are spoiled, as described below | 99.0 | 80.8; 137.6 | Compact, with a grid; with a reduce-side merge for both exchanges |
| 3 | Clean | 83.0 | 98.9; 108 | Compact, with a grid; with a reduce-side merge (`ac48cf23`). The client of the second was ended at 100 s, so its time is from the leader's log |

No worker passed 55.1 MiB with the new build in the second and third visits. A new leader peaked at 52.4.

**There is no sign of a regression from `120d17b`.** On the second visit's machines it rolled up half the rows in 54.0 and 44.7 s, against 31.6 and 30.0. It can keep only three replicas, and the new build had two.
Its results had the right number of rows, but their digests were not ready within a minute, so **they are not checked.** Its 41 s for all the rows must have owed much to those machines.

## Where the time goes

This is the new build's clean night of the second visit, from `bench/timeline.py`. It took **61.9 s, and the limit is about 18 s.**

| Resource of one machine | The night needs | The machine gives | Seconds |
|---|---|---|---|
| **Cores** | 37 core-seconds for 192 million rows, [as on one machine](clean-night-time-line.md), and 29 for the network | 3.7, since the host takes 7% | **18** |
| Link | 4.3 GB each way | 284 MB/s in a plain exchange with eight others, which takes 1.9 cores. One machine in twenty has under 141 | 15 |
| Disk | 15.6 GB read, and 8.2 written | 2.1 and 1.2 GB/s, in one large stream | 14 |

Tidewater's processes really used 65 core-seconds, which includes their share of the network's. With that figure the limit would be at most 25 s.

Times below count from the first task, 1.5 s after the command began. A machine has finished a stage when its last task there has succeeded, so work that is redone late counts too.

| Stage | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Map | 7.8 | 19.6 | 34.4 | More work. The first round ends at about 8 s. The rest is 122 splits that were redone, and speculative attempts |
| Merge of the distinct values | 40.5 | 42.0 | 50.1 | A fault and a slow machine. Four workers' disks filled at 29 s, so their parts were merged again. The last machine lost 55% of its cores to its host |
| Distinct | 46.8 | 49.7 | 57.3 | The same slow machine, and one that lost 37% |
| Merge of the groups | 52.1 | 58.1 | 59.6 | Waiting for those |
| Group, with saving | 59.4 | 59.9 | 60.1 | Slow machines, by 0.2 s |

| Seconds | Mostly | Tidewater computes | The network's tunnels and the kernel | Taken by the host | Waiting for the disk | Idle | Received, MB/s | Slots in use, of 4 |
|---|---|---|---|---|---|---|---|---|
| 0 to 8 | Map | 55% | 7% | 6% | 12% | 20% | 21 | 3.8 |
| 8 to 28 | Merge | 25% | 33% | 9% | 3% | 31% | 149 | 3.7 |
| 28 to 42 | Late merges, and distinct | 31% | 21% | 7% | 3% | 39% | 78 | 3.0 |
| 42 to 50 | Distinct | 28% | 15% | 5% | 2% | 50% | 48 | 1.7 |
| 50 to 60 | The tail | 7% | 10% | 5% | 7% | 72% | 18 | 0.5 |

Idle cores beside a slot in use mean that a task waits for other workers' runs. Idle slots wait for another machine's stage. Even an idle machine shows about 7% in the tunnels' column, part of which is our sampler.

With the leader lost, the new one gave out tasks 2.5 s after the loss, and read 0.4% of the input again. Nine machines in ten had finished the distinct stage at 54 s. But the last ended it at 70 s, with 61% of its cores taken by its host.
The same four disks had filled again, at 38 s. So most of that night's 12 s over the clean one is not the leader's.

## What stands in the way

1. **Fixed parts on unequal machines.** From 28 s on, slots go idle, and the last 10 s use an eighth of them. A part is sized by its owner's pace in the map, and these machines change speed later. An owner that falls behind loses its whole part, which is then merged again.
   Moving single ranges from a slow owner, at no more than their own cost, would be worth up to 15 s.
2. **The merge runs its links at half of their rate,** with a third of the cores idle. A worker of 64 MiB has one slot and 5 MiB of transfers in flight, and a task cannot end before the slowest of its 35 sources has answered. That is our guess at the cause, and is worth up to 10 s.
3. **Some disks fill,** probably on fast machines, which get more of the table and larger parts. Parts are not limited by free space, and a full disk costs its whole part.
4. **The network runs on the workers' cores here,** so even a perfect schedule would take 18 to 25 s.

The first three are changes to the scheduler and the shuffle, and none was begun.

## Faults that this found

**A job ran other splits than were planned.** The planner sorted a table's files by their holders and counted 7,894 splits. The client then left the list out of the plan, so the workers used the table's order, and had 18,888. A reduce-side merge that was
shaped for the first number ran 59,175 tasks in place of about 30,000. On any cluster table, the compact shuffle had thus never had its long tasks, which may be why [16 machines](compact-on-separate-machines.md) sent 15.0 bytes a row, and not 13.7.
Now the planner sorts only if that saves 30% of the splits and the list is cheap to send, and the client then sends it. On 200 tiny files the map has 11 tasks in place of 152. The gain in bytes was not measured.

**The compact shuffle loses at full size if its runs are merged,** so it is now used there only if the operator has stated a slow link or disk, or asks for it. We changed our mind twice.

| Step | Evidence | Commit |
|---|---|---|
| Keep a merged shuffle plain | The first visit. A compact map task took 0.50 to 0.71 s against 0.35, and 3,042 merges ran out of memory and were retried | `8743b45d` |
| Let it be compact again | At half the size it took 0.89 of the plain one's time, with a tenth fewer bytes on the network, a fifth fewer in merged runs, and no retry | `54364590` |
| Make the model prefer a reduce-side merge to the grid, by costing merged columns as compressed | It also moved the 40 TB night from a direct exchange to a merge, which nothing had measured | `c1037797` |
| Do so by a handicap of 5% on a second hop | The third visit: 108 s against 0.3.1's 83. 1,753 tasks ran out of memory, and a merge took 1.18 s. It also broke the test that large workers write each row once | `8013602f` |
| **Keep it plain after all** | The plain plan is the only one that has never clearly lost to 0.3.1 at full size. It was not run on the third visit's machines, which were slower | `a5608063` |

The retries are [not fully explained](memory-on-800-workers.md#merges-of-a-compact-shuffle-that-ran-out-of-memory). The longer list of files leaves a task a little less memory, which may be why half the size had none. Mending them could bring back the 11%.

**Workers passed their cap,** at up to 67.1 MiB, after all 800 had been restarted with `--trust-disk`. [That is fixed](memory-on-800-workers.md), but such a restart was not repeated on these machines.

## Wrong guesses

- **All three predictions.** We had 42 and 52 s, then equal clean nights and a cheaper loss, then 52 and 60 s.
- **That linked copies of the data folders would let the builds take turns.** The copies needed `--trust-disk`, replicas then moved, and the old links kept their space. So more disks filled in the first visit, and in one night 64 workers were excluded.
  0.3.1's night there also began seconds after the table was made, and changed its leader. A forced direct exchange overlapped the night before it, and had not ended its map after 110 s.
- **That a gain at half the size would hold at the full size.** This is what the full size is for.
- **That one machine could time this plan.** A patched planner gave 128 million rows the shape of 800 workers. Its 16,000 nearly empty ranges took longer than the rows did, and other work spoiled the rest.

The three visits cost 735 core-hours.
