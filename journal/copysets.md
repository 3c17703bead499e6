# Copysets

Each worker is in four sets of three, so it has about eight partners. Fewer would lose data less often,
but a dead worker's maps are redone by its partners, on the critical path of a late loss.

A layout is an order of the workers by a hash of their ids, cut into sets whose labels differ. Cutting
one long order would reshuffle every set after a worker that joins or leaves. Taking each worker's two
successors would be stable, but makes three times as many sets. So the cutting starts afresh at about
every fiftieth worker, chosen by the same hash. At 800 workers that gives under 1,250 sets, and one
departure changes under a twelfth of them on average; the tests hold it to both.

Workers left over at the end of a stretch first borrowed partners. With four workers, that put 15, 7,
12 and 14 copies on them. Now they widen a set into a ring, in which everyone has the same load. With
fewer than eight labels there are no fresh starts, since a stretch would seldom have as many of each.

## A worker that comes back gets its share again

**The problem.** After machines had been paused and had come back, clean nights took 30 s in place of 24. On 14 four-core VMs with
two replicas of the input, three machines were each paused for about 20 s. They then held 1,053, 271 and 1 MB, and the others 5,600 to 8,300 MB. The map
took 7.8 to 8.1 s in place of 6.9, and the job 13.3 to 13.7 s in place of 12.4. Pauses that ended before repair began changed nothing
(12.8 to 13.3 s against 13.0). So the cause is repair: it replaces the worker's replicas, and nothing ever gave any back. A new worker got none either.

| Option | Verdict |
|---|---|
| Wait ten minutes before repairing, as HDFS does | Only reasoned about. It hides short pauses, and does nothing for a replaced disk or a new machine |
| Move every file to the copysets of the current membership | Only reasoned about. One change of membership alters the sets of about 48 workers, so it would move far more than one worker's share |
| Fill each underloaded worker from files that its partners hold | Chosen |

**Wrong guesses.** The first version took any file that two of the target's partners held. In a test with 30 workers, the number of
different holder sets, to which the chance of losing data is proportional, went from 40 to 44 by repair and then to 52. The partners must be of one
copyset, and files that repair has placed outside the copysets must go first. The count then returns to 40.
The simulator also found that a repair which is planned while a move of the same file is being confirmed can put two replicas under one label.
A survey now waits until its last entry has been applied.

## Repair waits for the interrupted job

Repair reads from the dead worker's partners, which are also the ones that map its input again. While a job that the death interrupted is
running, a file that still has two replicas now waits up to 300 s and not 10 s. A file with one replica is still copied at once.

## Sparing the partners after a late loss

**The problem.** In the scale model, a machine that was lost at 88% cost 10.6 s. The kernel's counters showed why: two of its partners each read 1.05 GiB again, and
the others 0.4. A worker's files were spread over its copysets at random, it mapped them in any order, and one partner could be in two of its sets.

| Option | Chance that 8 of 800 machines, lost at once, destroy data | The largest share of a dead worker's splits that one copyset has | Verdict |
|---|---|---|---|
| Four copysets, used at random | About 0.08% | 0.34 on average, and 0.46 at worst | Before |
| Eight copysets, so 16 partners | About 0.16% | Not simulated. It would be about half | Refused, because the chance must not rise |
| **Four copysets, used in turn, with no partner in two of them** | **About 0.08%** | **0.26, and 0.28 at worst** | Chosen |
| The same, and a worker prefers its least used copyset even when another has a longer backlog | About 0.08% | A little lower | It made the map slower |
| Other workers map the splits, reading them from the partners | About 0.08% | The same | Only reasoned about. The partners' disks are the limit, and they would still do the reading |

The chances are by arithmetic, and the shares are from a small simulation of the map stage. [The nights on separate machines](separate-machines.md) have the times.

## The exact rules

The manual of 0.4.0 leaves out these details.

While no job runs, replicas move to workers that hold under 60% of the mean share, such as new ones.
