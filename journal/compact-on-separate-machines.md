# The compact shuffle on separate machines

**The question.** Does the compact shuffle's gain hold with separate links and disks? On one machine it moves about a third fewer bytes for more processor time.
Waves won on one machine and lost on 47, where the network runs on the workers' own cores.

**The smallest cluster that answers it.** 16 machines of four cores, each with one worker of 1,800 MiB and 96 million rows in two replicas. Links are limited to 235 MB/s,
and disks to 151 MiB/s each way. The input is a cluster table, so it takes the disk and not the link. 0.3.1 and the new build take turns on the same machines, and every digest is checked.

**The prediction, written first.** A worker reads 2.8 GB in 18 s. With 0.3.1 it makes 1.8 GB of runs, of which about 0.7 GB spill, and sends them in 8 s: about 31 s in all.
The new build makes 1.3 GB, spills 0.2 and sends for 6 s: about 27 s, or 0.87. A loss adds about 5 s to either.

## Measured

Seconds from the command's start to its end, in the order of the runs. All 20 nights were exact, and no worker passed 1,558 MiB. The machines are shared, and their speeds differ.
The first build was the compact shuffle just before it was merged as 5d5880ab. The second was 06657648. Both sorted their blocks.

| Night | 0.3.1 | New | Medians | Worst |
|---|---|---|---|---|
| Clean, first build | 35.5, 33.3, 35.0 | 33.4, 32.7, 33.5 | 0.95 | 0.94 |
| Clean, second build | 36.7, 35.3 | 34.1, 36.0, **45.2** | 1.00 | 1.23 |
| One machine paused from 18 s, first build | 47.3, 48.7, 54.2 | 39.7, 39.4, 44.0 | 0.82 | 0.81 |
| Paused from 20 s, second build, against the row above | | 48.0, 41.6, 45.3 | 0.93 | 0.89 |

| Stage of a clean night, first build | 0.3.1 | New | What limits it |
|---|---|---|---|
| Planning | 0.4 s | 1.2 s | The client's large sample |
| Map | 18.5 s, 18.7 bytes a row | 19.1 s, 15.0 | The disk, which reads the input for 17.4 s |
| Distinct | 13.7 s, 1.9 | 11.0 s, 1.2 | The link, but it is only about 55% busy with either build |
| Group | 2.4 s | 2.0 s | Not examined |

**The answer.** The gain holds in the distinct stage, in proportion to the bytes, and is not lost as that of waves was. But it is at most 5% of a clean night here, and the prediction of 0.87 was wrong.
It assumed a busy link and free planning. The night of 45.2 s had a distinct stage of 19 s, for no known reason, and its report was not examined.

**The ratio of 0.81 with a loss flatters the new build.** The loss came at a fixed time, and the new build plans for longer, so it had more of its map left and redid less: 2 to 4% of the input against 7 to 9%.
The last row moves the loss to the same point of the map, and is the fairer one, although 0.3.1 did not run in turn with it.

The next gains are a busier link in the distinct stage, and a sample that costs less than a second.
