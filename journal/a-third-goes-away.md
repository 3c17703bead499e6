# A third of the machines goes away

**The question, written first.** In 0.4.0, [a cut of 25 s](faults-on-66-machines.md) made a night six times as long. Repair has changed twice since, and so have the shuffle and the scheduler.
What does such a fault cost now, and where does that time go? And after the ledger of disk space, does the night take at most the fault's length plus 1.5 clean nights, and the next one 1.2?
One machine cannot say, because its workers share one disk and one kernel, and a pause is the only fault that it can give to a third of them.

**The smallest cluster that answers it.** The same as before: 66 machines of four cores, each with four workers of 64 MiB that share 8 GiB of disk, half of it taken by 3.2 billion scans in three replicas.

**The prediction.** Before the ledger, no night runs in passes, since repair now leaves room for jobs. But the cut still takes about 70 s, because the job reads the lost third's input again and full disks exclude workers.
