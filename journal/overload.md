# Telling a fault from a queue

**The problem.** Forty equal, healthy workers with slow links dropped each other. On one machine, with 16 million rows:

| `--network-rate` | Before (`120d17b`) | After |
|---|---|---|
| 300 KB/s | 2 dropped and 7 called slow, 183 s | None, 73 and 102 s |
| 200 KB/s | | None, 138 s |
| 150 KB/s | 18 dropped and 3 called slow, and 30% done when it was stopped after 500 s | None, 167 and 204 s |

Every answer after the change was checked, and was exact. The times also reflect other changes to the planner and the row format, and a
machine whose load average was between 90 and 600. At 150 KB/s, 74 of the 94 failed attempts were a source that hung up after waiting 15 s
for a buffer.

## Waiting

| Option | Against |
|---|---|
| Longer timeouts | Any constant is too short for some queue, and slows the discovery of a cut link |
| The source sends keep-alive frames | A transfer's bytes have no frames, and keep-alives would queue behind them |
| **Ping the peer on a new connection, and wait on if it answers** | It does not prove that the first connection works, so the wait ends after 5 min |

Only the last was built. It is in the connection's watchdog, so table files get it too. A source now gives up only when its disk is busy and
completes nothing. A timeout has an error of its own, where the scheduler used to infer one from the attempt's age.

## Finding a slow worker

The [earlier detector](slow-machines.md) assumed that work per busy second does not depend on queueing. It does: a reader of a busy source has a
busy link and a low rate, and a disk that is limited in operations moves few bytes in small ones. The exceptions that kept it from naming
healthy workers were also what made it miss a slow link.

| Option | Against |
|---|---|
| More conditions on the passive signs | Each one hides a real fault too |
| Probe the suspect, and compare the probe's own rate with a remembered one | The probe gets only its share of a busy resource, and the memory is wrong once everything slows down |
| **Probe the suspect and two controls at once, and compare their whole throughputs** | It takes half a second more, and adds load |

The first two were only reasoned about. At 300 KB/s, suspects that were receiving 50 to 90 KB/s all reached 260 to 320 KB/s in their trials.

Twelve workers on one machine, 24 or 36 million rows, with each fault 3 s into the job. For a slow link, the kernel shaped every link to 80 Mbit/s outbound.
For a slow disk, every disk was limited to 20 MB/s and 500 operations a second. A slow processor had a quota of 5% of a core. The victim was chosen at random,
and all answers were exact. The load average was between 50 and 630, so only neighbouring runs can be compared. Seconds:

| Fault | Named after | The job | With a death instead |
|---|---|---|---|
| A tenth of the link | 2.6, 1.8, 1.3, 1.0 | 13.9, 14.9, 13.7, 15.3 | 14.3, 14.4, 13.6, 15.1 |
| The same before | 4.5, 0.9, 4.3 | 15.6, 12.8, 17.3 | 16.5, 14.4, 27.5 |
| A tenth of the link, during the map of a reduce-side merge | 1.9, 2.1, 1.2 | 19.8, 21.8, 20.3 | 25.4, 23.7, 19.8 |
| The same before | 3.1, 2.8, 2.3 | 23.4, 26.2, 24.7 | 22.9, 25.0, 25.8 |
| A tenth of the disk | 1.7, 1.4, 1.2 | 10.5, 11.3, 10.0 | 10.7, 9.7, 9.7 |
| A slow processor | 2.1, 3.2, 2.8, 4.0 | 12.2, 11.6, 11.4, 12.2 | 15.2, 14.1, 12.9, 16.8 |

Nobody was named in three runs with every disk at 125 MiB/s and 3,000 operations a second, which took only 3 s each, or in three with a tenth of that. None of this was
run on separate machines.

## Wrong guesses

- **That acquittals would be rare.** The first version ran two trials a second on the forty workers, and one every 3 s on a clean night that was
  bound by the network. There is now a pause after an acquittal, and a worker that keeps up with the last controls is no suspect.
- **That a link's directions are independent.** A link that was slow only outbound was tried inbound and acquitted, which delayed its verdict
  to 5.3 s. Another was convicted inbound, cleared by an inbound probe, and slowed the job again. Recovery now needs both directions.
- **That a probe should report when its threads end.** On a slow disk they wait in its queue, and that verdict took 3.6 s.
- **That one trial is enough for a processor.** With 450 runnable threads on 32 cores, one healthy worker got a sixth of its controls' rate, and was
  named. A processor now takes two trials. So does a link, since a healthy one was named among 200 workers on one loaded machine, and perhaps
  another on separate machines. That adds about 0.6 s to the times for links above, and was not measured again on those clusters.

## Meters that follow the tasks

The simulator's first meters modelled a cluster that always shuffles, so every worker always had a rate. It now also has meters that
are derived from its attempts: an idle resource has no rate, and a reader blames whichever peer it waits for. With those, a resource
must be named within 4 s of becoming saturated. The detector missed that in 2 of the first 1,386 slowdowns, and each fix uncovered
rarer misses:

| Miss | Fix |
|---|---|
| Only the slow worker had a rate, so it was compared with itself | With no other rate, a saturated resource is tried. The controls' probes then serve as their rates, so this costs at most one trial a minute |
| A worker that had recovered kept its slow rate for a minute, which lowered the median | Its rates are dropped when it is cleared |
| A lull before the second trial lowered the probe's limit so far that the suspect passed | The limit follows the rate in the first trial too |
| One window without a symptom, or a trial of another resource, erased a failed trial | A failed trial is remembered for 3 s, and only its resource is tried meanwhile |
| A symptom of one window was tried because the window before had shown a different one | Windows are counted for each metric |

Two fixes were wrong. Leaving the suspect out of the median made it the faster of two in a cluster of three, so healthy workers
got symptoms and could not be controls. Trying whichever metric had lasted longest tried the link of a worker whose readers were
waiting for its processor, and the misses in 20,000 seeds rose from 12 to 21. With the order of diagnosis kept, those seeds had 47,152
slowdowns, no miss, and no healthy worker named. Of them, 42,867 were named, and the rest never stayed saturated for 4 s. None of
this was run on real clusters.

## What is still weak

- A slow link that only one reader waits for, and a slow processor with idle slots, show no symptom. Only speculative attempts help
  there. In the simulator this held attempts up for as long as 18 s, in clusters of ten workers or fewer.
- A table's holder still gives up on a transfer that waits 15 s for its turn, and closes the quietest of more than 128 clients' connections.
  Twenty queries a second, whose samples of one table asked for more than its holders' links could carry, failed for that, before and after.
