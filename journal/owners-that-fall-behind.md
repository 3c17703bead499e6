# Owners that fall behind

**Superseded** by [late-owners.md](late-owners.md).

**The problem.** A clean night on 800 workers [took 58 and 77 s](losses-on-47-machines.md#800-workers), where `120d17b` had taken 40.7, and the nights with losses each left the cluster
idle for about 20 s. We had each machine's processor and disk counters for the first three nights, and the workers' logs. We had no job reports, and no counters for the clean nights.

## What the counters show

Most machines mapped for 7 s, merged for 17 to 24 and reduced for 8, and so had finished after about 40 s. The rest of each night was the group stage, and waiting for a few machines.

| Idle period | Who was busy | Why |
|---|---|---|
| 68 to 80 s in the first night | Two machines | Their hosts took 24 and 47% of their processor time. One had mapped faster than the median, and had fallen to a third of its speed at 26 s |
| 38 to 54 s in the second | One machine, which read 360 to 540 MB/s | Its disk was full, so its workers were excluded. The others then reduced its four parts, all through its one link |
| Until 62 s in the second | Nobody | The two paused machines held both replicas of nine files. The job waited until our script resumed them |

A part is [sized once](unequal-parts.md), by its owner's pace in the map. On these machines that pace and the rate of merging had a correlation of only 0.7. Tasks left only an owner that had *mapped* at under
half the usual pace, whereas `120d17b` helped any owner that was behind.

The scheduler's model, with the planner's present shape, gives 45 s and nearly the real ends of the stages. If 12 of its 800 workers fall to 0.35 of the average speed, it gives 82 to 108 s.
So this explains the slow nights. It does not prove a regression, because `120d17b` ran on other machines.

**Wrong guesses.**

- *One wave in place of two.* The planner now chooses one. In the model, two take 46.2 s and one takes 45.1.
- *Tiny batches.* The job had 41 batches where the planner meant about 22, because a source set that maps a little more than its share gets a second one. Keeping full batches open removed 9,600 modelled tasks, but took 46.6 s, since no merge could start early.
- *The leader.* With 400 local workers and as many tasks for each, it used 35 s of processor time for 53,000 tasks in 106 s. Half was in the kernel, and no function of ours had 1%, with or without a loss. On 800 its
  machine mapped at a third of the median rate, so the leader is costly. We found nothing cheap to remove.

## The design

Each time that the median owner has advanced by an eighth of its part, every owner's advance over the last two such steps is compared with the median's. One that has made under 0.4 of it, and is a step behind, gets no more
tasks for a while. The others merge its whole part again from the map's runs, which come from the whole cluster at once. The same is done for an owner that is excluded for any other reason. All this needs 32 owners.

These are seconds in the model, with the first version of the rule, which watched only the merges and left the merged runs where they were.

| Of 800 workers | No rule | Rule |
|---|---|---|
| None slows down | 45.1 | 45.1 |
| 12 fall to 0.35 at 7 s | 108.1 | 51.0 |
| At 20 s | 81.7 | 56.7 |
| 12 fall to 0.5 at 7 s | 81.7 | 45.5 |
| 60 fall to 0.4 at 7 s | 101.3 | 49.8 |

Each step by itself, where 4 of 200 workers fall to 0.35 and a clean night takes 42 s:

| They slow down at | 7 s | 12 | 16 | 20 | 24 | 28 |
|---|---|---|---|---|---|---|
| No rule | 96.4 | 88.0 | 79.1 | 73.4 | 66.0 | 57.6 |
| Exclude an owner whose merges lag | 44.8 | 43.6 | 46.9 | 66.1 | 66.0 | 57.6 |
| And merge its part again | 45.1 | 43.1 | 42.5 | 68.0 | 66.0 | 57.6 |
| **And go on comparing during the reduce** | 45.9 | 44.3 | 42.6 | 43.7 | 48.6 | 51.6 |

With all the steps, the five nights on 800 workers take 45.1, 52.2, 46.3, 45.4 and 49.9 s.

**Real processes were less kind.** 48 workers shared eight cores, with links of 4 MB/s and only six merges of 5 s in each part. Each figure is one run on a busy machine, and all the answers agreed.

| Seconds | Clean | Two workers slowed to a quarter |
|---|---|---|
| No rule | 56.7 | 96.5 |
| The rule | 78.6, and four healthy owners lost their parts | 89.9 |
| With steps of at least 2.5 merges | 83.2, and four again | 64.4, slowed later in the job |

The rule never named the slowed workers there. The leader's detector did. So **owners are compared only if a part has 20 merges,** as on the 800 workers. For that shape, the gain has been seen only in the model.
Two clean nights of 33 real workers with that many merges took 83.4 s with nobody excluded, and 92.6 s with one healthy owner excluded. So a mistake costs more than the model says.

**The price.** Up to 2% of healthy owners lose their parts on some clean modelled nights, after waiting for slow sources twice in a row. With a loss, such nights took from 2.2 s less to 1.4 s more.
A worker that slows down after the map must still serve its runs, and every reader waits for those.

That was with a lag of one step. **An owner must now be two steps behind.** On six modelled nights of 200 workers, the healthy owners that lost their parts fell from four to none, and with 1.5 steps to two.
Nights with four slowed workers took at most 1.12 times the clean one either way. A threshold of 0.35 in place of 0.4 spared only one, and missed a slowed worker.

## What failed

- **Three steps in place of two** wronged fewer healthy owners, but acted late: 72.7 s against 44.3 on 100 workers.
- **A threshold of 0.5** excluded several healthy owners each night, and gained nothing.
- **Splitting the abandoned tasks over all slots,** as after a loss, was slower in most cases, by up to 16 s.
- **Comparing during the reduce after a loss** blamed the owners that were merging the lost parts: 59.9 s against 49.3. So that is not done, and nothing is compared while a source is missing.
- **Excusing every owner that had waited or had worked for others** excused the slow ones too: 66.2 s against 48.6.

## Were the slow links only busy?

The detector named three machines. Two of them merged the least of all 199 in the next two nights, with 41 to 47% of their processor time stolen. The network runs on those cores, so the verdict was right. They were
cleared too soon, because an idle machine passes the probe.

The third was the leader's. Its messages left the other three workers there a third of the usual rate, and a verdict on a link covers the whole machine. So the leader handed over, and the next leader's machine
became as slow. A leader that runs no tasks now keeps its place when only its link is called slow. It [still gives way](bugs/leader-behind-a-bad-link.md) if heartbeats are late. The detector is unchanged.

## On 800 workers

The rule acted in at least three of [four nights](release-nights-0.3.md), on five to ten owners each. We looked up the machines of 19 of those 22. Thirteen shared their machine with another of them or were flagged again in a later night, so the rule
mostly finds something real about a machine. We had no build without it there, so **its gain is still shown only in the model.** A mistake costs 12% on 33 workers, and its cost falls with the number of owners. So the comparison now needs 128 parts.
