# Where the time goes on the scale model

**The question, written first.** Larkspur's real workers are large, use a direct exchange, and have disks that are slower than their cores. Where does their night go, clean and with a loss, and what is its largest gap?
One machine cannot give each worker a slow disk of its own.

**The smallest cluster that answers it.** 16 of the scale model's 47 machines, each with four cores, one worker of 1,800 MiB, 192 million rows, spare memory locked away, and a disk of 125 MiB/s each way.

**The prediction.** 43 s to read the input, and about 12 to read back the runs that do not fit in memory. A loss costs 5 s or more, since few machines hold the lost input's other replicas.

## The answer

**A clean night takes 63 to 67 s, and its disks need 56.** A loss adds 4 to 9 s. No gap is larger than 5 s, and the one change that we tried for the largest gained nothing that we could measure. Every answer below was exact.

| One machine | The night needs | The machine gives | Seconds |
|---|---|---|---|
| **Disk, reading** | 5.51 GB of input, and 1.8 GB of runs that did not stay in memory | 131 MB/s | 42 + 14 = **56** |
| Disk, writing | 2.3 GB | 131 MB/s | 18 |
| Link | 2.9 GB each way, all after the map | About 200 MB/s in the busiest seconds | 15 |
| Cores | 86 core-seconds, with the network's | 3.8 | 23 |

These two nights had two replicas, and the build was `b97cf1e9` with [timed waits](waits-of-a-merge.md). The clean one took 67.4 s. The other lost a machine after 42 s, and took 71.6. Times count from the first task, 1.3 s after the command began.

| Night | Stage | Half of the machines | 90% | The last | Tidewater computes | Tunnels and kernel | Taken by the host | Waiting for the disk | Idle | Read, MB/s | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Clean | Map | 44.6 | 46.3 | 47.2 | 19% | 1% | 3% | 64% | 13% | 125 | More work: 6.2 GB against 5.5 |
| | Distinct | 64.0 | 64.0 | 64.1 | 37% | 25% | 7% | 3% | 29% | 107 | |
| | Group, with saving | 66.0 | 66.0 | 66.0 | 40% | 24% | 6% | 7% | 22% | 5 | |
| A loss | Map | 46.3 | 49.7 | 50.9 | 18% | 1% | 1% | 65% | 15% | 122 | They held the lost machine's other replicas |
| | Distinct | 68.1 | 68.1 | 68.1 | 37% | 26% | 5% | 8% | 24% | 111 | |
| | Group, with saving | 70.1 | 70.2 | 70.2 | 41% | 24% | 7% | 4% | 25% | 5 | |

A distinct task runs for 44% of its time, and waits for its last transfers for 50%.

| Gap above the disks' 56 s | Clean | With the loss |
|---|---|---|
| The map ends unevenly | 3.0 | 4.4 |
| The distinct stage leaves the disk idle while the link is full | 3.0 | 2.5 |
| The scrub reads 4 MiB/s all night, and a little more goes to footers and alignment | 2.2 | 2.2 |
| The group stage | 1.9 | 2.1 |
| Planning | 1.3 | 1.3 |
| The lost machine's share | | 2.5 |

## Short last splits lost

A split has up to four files, and a worker's four slots share one disk, so a split takes over 5 s. When the queue is empty, each disk has between 0 and 5 s left. The leader cannot divide a split.
But only neighbours with the same holders share one, so the planner could leave the last eighth of the files unsorted, and get splits of one file. That needed no change of format.

| Replicas | Night | Long splits: the map, the night | Short last splits |
|---|---|---|---|
| 3 | Clean | 45.2, 63.2 (0.4.0) | 45.9, 64.7 |
| 3 | A loss, of different machines | 52.0, 72.5 (0.4.0, after a repair) | 47.7, 67.6 |
| 2 | A loss of the same machine | 50.5, 71.9 | 51.9, 72.9 |
| 2 | Likewise, beside a machine that was judged slow | 78.4, 82.2, since that one's runs were made again late | 50.9, 72.6 |

The second and the fourth row favour the change, but each has another explanation. In the two fair pairs it lost by about a second. The commit "planner: end a map of sorted files with short tasks" has it, and a later one removes it.

Our arithmetic had promised 2 s. We did not find out why that failed. With two replicas, the lost input has only a few holders, whose disks are then the limit at any size of split.

## What stands in the way

- **The runs that are read back,** 14 s, are the only large item. Counting them [during the map](counting-in-waves.md) and [fetching them early](prefetching.md) have both lost on these machines. Fewer bytes for each row would help.
- **The scrub** could wait for the job, for 3% here and under 1% on Larkspur's faster disks. But promise 2.10 bounds the time until it finds damage, so it would have to read more at other times. We left it.
- **Larkspur's own night is ten times as long,** with splits and last stages of the same length. So only the reading back, and the scrub, would matter there.

## Wrong guesses

- **That the disks read 5% too much through alignment, or through repeated splits.** It was mostly the scrub, which showed as 5 MB/s in a stage that reads nothing.
- **That the uneven end came from the length of the splits.** See above.
