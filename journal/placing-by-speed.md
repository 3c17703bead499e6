# Placing work by speed and free disk

## The problem

Adding five workers with a third of the link to seven made the rollup take twice as long. A map uses no network, so the five took their full share of the splits, and every reader then waited for
their links. The [detector of slow machines](../docs/operations/failures.md#slow-machines) needs a fourfold gap and few suspects, so it did not act.

Three other cases had the same root, which is that the scheduler took all slots for equal:

- A worker at a fifth of the speed never finished a task, because speculation overtook each. So it was never timed, and it held up the end of every stage.
- The slow owner of a part kept all its merges and reduce tasks.
- On 188 workers, nine lost splits went to workers without a replica. Their reads took up to 10 s, against 0.2 s on a holder, and the holders stood idle for 5 s of that.

## The design

Each job has one figure for each worker's pace, and one for its link (`scheduler/src/capacity`). The leader measures links from the transfers that happen anyway, or takes the rates that the operator
has stated. A link counts only as far as it carries less than the job's tasks could consume. Below 0.6 of the typical speed, a worker is *weak*.

| Decision | Rule |
|---|---|
| Taking a split | A worker with a weak link holds runs in proportion to it |
| Taking any task | A weak worker leaves it if the others would finish the stage first. So does a worker whose disk has no room for it |
| A link is found weak after the map | Its excess of splits is [mapped again](mapping-again.md), by the rule that already served workers that arrive late |
| Parts of a reduce-side merge | They are sized by the same speeds. Idle workers take merges and reduce tasks from a weak owner that is far behind |
| Speculation | An attempt on a weak worker, or one that reads its split remotely, is raced after the usual time of one task, and not of three and a second |
| Copies and replicas | They avoid weak links |

We did not probe the links beforehand. A probe that is long enough costs an estimated 3% of a 13 s night, on clusters that nearly always have equal links.

## Measured

The rollup of 60 million rows, on workers with 0.6 of a core, and links of 12 and 4 MB/s. These are single runs on a busy machine, but the links set the time. All were exact.

| Workers | Seconds |
|---|---|
| Seven fast | 20.7 |
| And five weak, with links ignored | 40.3 |
| And five weak, whose rates are stated | 21.5 |
| And five weak, whose rates must be measured | 21.5 |

In the last run the links were found after 2 s of the shuffle, and 72 splits were mapped again. With links in proportion, the floor is 17.

In the scheduler's model (`table_of_unequal_machines`), 4% of the machines are weak. The figures are seconds at a third and at a fifth of the speed.

| | 48 workers, direct | 100, direct | 100, reduce-side merge |
|---|---|---|---|
| No weak machine | 32.0 | 34.4 | 40.7 |
| No worker counts as weak | 36.1, 38.7 | 38.6, 51.4 | 70.8, 111.9 |
| Weak workers leave the last tasks, and are raced | 32.6, 33.1 | 41.9, 35.6 | 65.4, 95.5 |
| Merges also leave a weak owner | | | 58.9, 83.9 |
| **Reduce tasks too** | | | 46.9, 49.1 |

## The end of a stage

On 184 slots, 1,122 tasks left a seventh wave of 3.4 s in which most cores were idle. Such tasks were split only after a loss. They are now split whenever each slot has under 0.7 of a task left to do,
so the end of a stage fits the workers that there are by then. In the model, that takes a clean night on 188 workers from 36.8 to 35.8 s, and the 41.9 above to 37.4. Limits of 0.35 and 0.5 left that at about 41.8,
and a limit of 1 was slower on equal machines.

## What failed

**Letting work leave any owner that is behind** gained 2.5% on 100 modelled workers and nothing on 800, where the busiest worker then received 1.6 times the median's bytes. Serving a part's rows costs
its owner nearly as much as reducing them. So machines that differ twofold still cost a reduce-side merge about 8%.

**Splitting a task by its own buckets** needs no second step. It was not built, because the tasks that end late have one or two buckets.
