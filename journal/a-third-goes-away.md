# A third of the machines goes away

**The question, written first.** In 0.4.0, [a cut of 25 s](faults-on-66-machines.md) made a night six times as long. Repair has changed twice since, and so have the shuffle and the scheduler.
What does such a fault cost now, and where does that time go? And after the ledger of disk space, does the night take at most the fault's length plus 1.5 clean nights, and the next one 1.2?
One machine cannot say, because its workers share one disk and one kernel, and a pause is the only fault that it can give to a third of them.

**The smallest cluster that answers it.** The same as before: 66 machines of four cores, each with four workers of 64 MiB that share 8 GiB of disk, half of it taken by 3.2 billion scans in three replicas.

**The prediction.** Before the ledger, no night runs in passes, since repair now leaves room for jobs. But the cut still takes about 70 s, because the job reads the lost third's input again and full disks exclude workers.

## Before the ledger

The prediction was too gloomy. These machines were quicker than those of the first visit, and the build was `1d0b75ce`. The fault began 6 s after the command, inserts and reads ran beside every night, and every digest was exact.

| Night | Seconds | The target | Input read again | What else |
|---|---|---|---|---|
| Clean; with a forced reduce-side merge | 12.0, 9.9; 10.5 | | 0 | |
| A third cut off for 25 s | 38.0 | 41.4 | 53% | 1,214 attempts failed for files without a live holder |
| The next night | **13.5** | 13.1 | 0 | The planner chose a compact shuffle, and 219 tasks ran out of memory |
| The same cut with a merge, and the next night | 38.8; 11.3 | 40.8; 12.6 | 53% | Disks filled, **two workers were excluded for it**, and the leader changed as the cut healed |
| A third paused for 12 s, with the leader | **33.2** | 28.4 | 51% | Compact, with 315 retries for memory |
| The next night | **15.5** | 13.1 | 1% | Compact, with 232 |
| A third stopped with SIGTERM for 30 s | 21.4 | 46.4 | 26% | It ended before they were back |
| The next night | **16.8** | 13.1 | 0 | Compact, with 204 |

The table took between 2.6 and 4.8 GiB of a machine, where the mean was 3.9. Repair fetched 7,258 replicas for faults that lost none. The visit cost 40 core-hours.

## With the ledger, and jobs that wait

This was `73ec9d03`, on other machines, which were noisier: one was lost for some seconds during the load, and one in a clean night. Clean nights took 14.0, 15.2, 12.6 (compact) and 11.9 (merged), so the targets count 13.4 s. Every digest was exact, and no night ran in passes or excluded a worker for a full disk.

| Night | Seconds | The target | Input read again | What else |
|---|---|---|---|---|
| A third cut off for 25 s; the next night | 40.8; 12.9 | 45.1; 16.1 | 3% | |
| The same with a merge; the next night | 38.6; 10.0 | 42.9; 14.3 | 1% | The leader changed as the cut healed |
| A third paused for 12 s; the next night | 29.1; 11.6 | 32.1; 16.1 | 9% | |
| A third stopped with SIGTERM for 30 s; the next night | 38.9; 12.8 | 50.1; 16.1 | 24% | It ended only after they were back |
| Disks two thirds full: clean | 12.9 | | 0 | |
| A third cut off for 70 s; the next night | **92.0**; 13.5 | 89.4; 15.5 | 31% | The leader changed, and **an insert waited for 63 s** |
| Three nights at once | 26.0, 27.4, 37.3 | | 1% | 264 attempts met a full disk |
| A power cut of a machine every 2 s | 28.4, 23.2 | | 17%, 11% | 13 workers that had lost power twice or more were excluded, and 8 still were 3 minutes later |
| Disks four fifths full: clean | 19.1 | | 0 | 276 attempts met a full disk |
| A third cannot reach the leader's third for 25 s | **56.5** | 53.7 | 101% | Urgent copies filled the disks, 796 of them failed, and **an insert waited for 33 s** |

No task ran out of memory, now that [spilled rows are counted in spans that fit](bugs/spilled-rows-taken-for-a-hot-value.md). The table still took between 2.8 and 4.6 GiB of a machine. Each fault made repair fetch 550 to 870 replicas, nearly all of them for files with one replica left.
The visit cost 75 core-hours.

## After the second round of fixes

Tiny jobs now pass a waiting one, saves are spread more evenly, and [deaths that come together](bugs/two-cuts-unseated-the-leader.md) no longer make the leader resign. This was `4ebdf08c`, on a third set of machines, one or two of which had slow disks.
The planner chose a compact shuffle. Clean nights took 13.6 and 12.7 s, so the targets count 13.2, also for the merged nights. Every digest was exact, no night ran in passes, retried a task for memory or excluded a worker, and the first leader led to the end.

| Night | Seconds | The target | Input read again | The slowest insert |
|---|---|---|---|---|
| A third cut off for 25 s; the next night | 40.6; 11.3 | 44.8; 15.8 | 1% | 2.2 s |
| A third paused for 12 s, with a merge; the next night | 23.5; 10.3 | 31.8; 15.8 | 0 | 0.6 s |
| A third stopped with SIGTERM for 30 s; the next night | 17.9; 12.9 | 49.8; 15.8 | 29% | 1.3 s |
| Disks two thirds full, and a third cut off for 70 s | 84.5 | 89.8 | 3% | 1.1 s |
| Disks four fifths full: clean | **21.9** | | 1% | 0.6 s |

**The targets are met, each by a single night.** The first visit shows that most of the gain over 0.4.0's 110 s came before the ledger, from earlier changes of repair and from quicker machines. The ledger and the waiting removed the exclusions, the
repeated input and the slow nights afterwards. They did not shorten the cut's night, which must wait for the files that only the absent third has.

**What is left.** At four fifths, the fullest machine held 7.4 GiB of tables where the mean was 6.2, and 162 attempts met a full disk. The first table took between 2.5 and 4.4 GiB of a machine, and slow disks are given less on purpose.
Two of this visit's three large saves were confirmed with some file in two replicas, and so was one of the three before it. None was in the first visit. Slow or lost machines [can cause that](bugs/a-save-kept-two-replicas.md), which has since been fixed.
A cut between two thirds on such full disks, slow links and a power cut of all machines were not repeated. The visit cost 53 core-hours.
