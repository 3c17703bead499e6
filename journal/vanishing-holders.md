# Holders that vanish within seconds

**The problem.** [The spot night](spot-night.md) twice lost a saved table, once [on separate machines](losses-on-47-machines.md#the-spot-night). Promise 2.1 covers the loss of one machine, so it
was not broken. But the holders went seconds apart, and a copy of such a file takes a fraction of a second. Repair spent that time waiting:

- A silent holder counted as healthy until it was declared dead, after 3 s.
- One dead holder was not replaced for five minutes, if it had stopped or a job was running, however many other machines were going.
- A pass ran every 0.5 s, the next pass told the target to hurry, and the target looked every 0.3 s.
- A silent worker could be chosen as a target, and its move was planned again only after 5 s.
- Throttled moves could take all of a target's 32 places.

**The limit.** Nothing can be done before a silence is noticed. That takes 0.5 s for a busy worker and 1 s for an idle one, plus an election if it led. Holders that go closer together than that lose
the file in any design with three replicas.

| Option | Result |
|---|---|
| Copy at once whenever one holder is silent | Not built. Every crash and restart would copy a disk, and [such copies have delayed a job's recovery by 8 s](losses-on-47-machines.md#before-any-change) |
| Let the last holder push copies without a leader | Not built. It would save the election, but followers do not watch each other |
| Give repair priority on the links | Not built. A rescue is not throttled, but it shares a link with the shuffle |
| **Count stopping, suspected and dead members alike, as absent** | Chosen. It replaces the rule for two stopping holders |

- A file that absences have left two replicas short is copied at once and at full speed, and may exceed a target's places.
- While two failure domains are absent, and at least a tenth of all, one absent holder is enough. Those copies are throttled. A rolling restart never gets there, and nor does a bad night's 1%.
- A new absence starts a pass in the same tick. An absent worker is no target, and its moves are planned again.

Suspicion already backs off when it has been wrong, or when over a third of the workers are late. So congestion does not start a wave of copies.

**What it costs.** A restart beside a member that died in the last five minutes now copies files, and so does a restart of a tenth of the fleet at once.

**Tests.** In the simulator, 100 seeds destroy two holders of a saved file without notice, and the third 2.5 s later, or 4.5 s after the leader if that was one of the two. The file always survives.
The scenarios of `stops.rs` need only 1.5 s during a job, and check that a rolling restart copies nothing. We did not measure the changes one by one.

**The spot night** was exact on seeds 1 to 5, and took 1.52, 1.53, 1.56, 1.30 and **1.70** times the shared night's 74.3 s. So it still misses its target of 1.5. That build was only lightly optimized, each worker had
0.16 of a core to make up for it, and the machine's load was about 200. In seed 3, one file was rescued twice, each time within 0.3 s of the leader's decision.
A release build was exact too, and took 1.63, **2.21**, 1.77, 1.65 and 1.63 times 55.4 s. Those five ran at once, beside builds, and after the night that they are compared with. We did not run the old build in the same way.

**It exposed a fault of the scheduler.** Earlier copies shifted the random numbers of the simulator's 4,000 workers, and a job then missed its deadline. We first suspected repair, and then the reduce-side merge. The trace
showed one member running 5,372 merges of an inner level while the fleet was idle. Such a level's rows were fixed when the job began, and took no later worker. A row that was formed with too few workers now does.
A row that loses most of its workers still gets only as many helpers as it has survivors.

Our first fix refilled those rows too, and seed 1023 of the elastic workers then missed its deadline. Its random numbers had shifted, so that all 103 elastic workers left for good, and three members shared 3,150 tasks evenly
and repeated one. The narrower fix passes only because that seed no longer takes this path. The test's deadline does not allow for it, and a later change may meet it again.
