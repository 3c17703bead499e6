# The compact shuffle on separate machines

**The question.** Does the compact shuffle's gain hold with separate links and disks? On one machine it moves about a third fewer bytes for more processor time.
Waves won on one machine and lost on 47, where the network runs on the workers' own cores.

**The smallest cluster that answers it.** 16 machines of four cores, each with one worker of 1,800 MiB and 96 million rows in two replicas. Links are limited to 235 MB/s,
and disks to 151 MiB/s each way. The input is a cluster table, so it takes the disk and not the link. 0.3.1 and the new build take turns on the same machines, and every digest is checked.

**The prediction, written first.** A worker reads 2.8 GB in 18 s. With 0.3.1 it makes 1.8 GB of runs, of which about 0.7 GB spill, and sends them in 8 s: about 31 s in all.
The new build makes 1.3 GB, spills 0.2 and sends for 6 s: about 27 s, or 0.87. A loss adds about 5 s to either.
