# Power cuts and partitions on separate machines

**The question.** 0.3.0 changes how members are removed, how replicas are deleted, and which runs a restarted worker keeps. Does it still keep every confirmed save, and give only
right answers, when machines lose power or are cut off? One machine cannot say, because a killed process loses none of its unsynced writes. Five machines for workers and one for clients
are the fewest on which a minority of two can be cut off.

**The method.** The build was `01bba26e`, with TLS. Each of five four-core machines ran three workers of 64 MiB. The distributed audit of that commit ran its `storm` round for 300 s with seed 4101.
From outside, we cut the power of one machine five times and of all five twice, which drops every write that was not synced. We also made seven partitions: of one machine, of two against three, and in one direction only.

| What | Count |
|---|---|
| Faults | 77. Besides those above: kills, pauses, drains, removals, old and empty disks, and flipped bits |
| Terms of leadership | 22 |
| Calls | 4,515 |
| Answers compared | 2,577, and none was wrong |
| Confirmed writes of the ledger | 881, and none was lost |
| The most memory that a worker used | 48.0 MiB |
| The longest time for which a silent worker was not shown as down | 3.4 s |

**One call broke the audit's own limit of 150 s.** It took 226 s, and ended 19.5 s after its last fault, well within the job's bound of 15 minutes. It was a hostile query with dozens of DISTINCT columns, forced into
one level, and had four long reduce tasks. A fault came every 4 s and a new leader every 14, and each new leader starts the running tasks again. So a task that is longer than a term cannot end.
Letting a new leader adopt running attempts would fix that. We did not build it, because terms that short need faults that no real cluster has for long.

The Rust audit, which ran as one of the clients, is not told about these faults. So it reported 333 sightings of a worker that was dead "for nothing". The outer checker, which knows the faults, found a cause for every death.

**What this does not cover.** The changes to repair and to the scheduler that came after `01bba26e` met power cuts only in the simulator.
