# Splitting a task during the job

**Two problems.** Routes come from a sample, so a DISTINCT value that turns hot elsewhere goes to one task. And after a
late loss, the whole cluster waits for a few dozen ranges of 3 s each while most workers are idle.

## What causes the skew

Both inputs have 96 million rows, and ran on one machine with workers of 64 MiB. The figure is the busiest worker's bytes
received over the median worker's, at `120d17b`.

- **One value in 30% of the rows,** but at the start of no row group. On 16 workers: 5.9 directly, 8.0 with a reduce-side merge and 3.9 with
  a grid. One task took 6.8 s, where the mean was 0.4.
- **A ROLLUP with three distinct counts,** one of whose columns has bursts of a single value. On 40 workers: 2.16 and 1.92. The sample
  reads 16 places, and listed no value of that column as hot. Five or six of the 120 ranges were oversize. That column also carried
  the measures. With fewer measures, the same bursts gave 1.3 to 1.4 in four runs of five.

A second cause needs no skew. With three ranges for each worker, one that takes a fourth has 1.33 times the median.

## The options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Combine the values that are hot within a split, at the map | The value is cold in other splits, so its pairs and its rows must meet again, in the group's one task. A low threshold sends that task every run of equal values, and a high one misses a value that is a little hot everywhere. At 800 workers no threshold bounds both. It also costs every row something |
| Let the leader add to the list of hot values | What a split holds for a range then depends on when it ran, so each change must go through the log. A wave of map tasks is already running by then |
| Divide the range by its sources, as Spark does for joins, and send pairs on to the next exchange | Every other value of the range goes as pairs too, routed by key. A ROLLUP's total then gets all the values of all the split ranges in one task |
| Divide the range by its buckets | It cannot divide one value. And on 64 MiB workers a range has only one or two buckets |
| **Two steps: repartition by sources, and then reduce by new buckets** | Chosen. It needs no change to the next stage, and costs nothing until it is used |

## The design

- **The exact size is already known.** A reduce task asks its sources for their sizes. If the total is over the limit that the leader
  gave it, it hands itself back with each holder's bytes. A merge does not ask, so it does so only when the first answers suggest that
  it is over. No size passes through the leader otherwise.
- **An oversize merge** is divided by its sources. That keeps a hot value away from the owner of its part.
- **An oversize reduce** is repartitioned by *fragments* that read some sources each. They turn rows into pairs, routed by set, key and value. Further
  fragments count some buckets each. Their number is chosen from what the first step leaves.
- **A reduce task that would leave most slots idle** is split in the same way, but its rows stay rows, in finer buckets. Two steps
  double the work, so it takes four idle slots for each task that is still to begin.
- **Coverage names the split.** A fragment's run covers some buckets of one partitioning of a range. A reader accepts the range only if they are all there once.
- **Nothing goes in the log.** A batch has all of a task's fragments or none, and together they hold what the whole task's run would. So no other
  task depends on the split. A new leader drops the fragments and decides again, which repeats that range's work.

**The sample's list of hot values stays.** A value that it catches crosses the network once, combined. With the value missed, the first input sent about 750 MiB. A like
input of half the rows, whose value was caught, sent 228.

## Results

Every answer equalled DuckDB's, as did four more with a worker or the leader killed while a hot value's tasks were split. The machine was shared and heavily loaded, so its workers were far from equal, and no time is worth quoting.

| Busiest over median | `120d17b` | With splitting |
|---|---|---|
| One hot value, 16 workers: direct, reduce-side merge, grid | 5.9, 8.0, 3.9 | 1.21, 1.09, 1.24 |
| The ROLLUP with fewer measures, 16 workers: the same three | 1.30, 1.25, 1.22 | 1.26, 1.25, 1.25 |
| The same on 40 workers, five runs | 1.28 to 2.00 | 1.22 to 1.61 |
| The ROLLUP with more measures, 40 workers | 2.16, 1.92 | 1.73, 1.51 |

**The last two rows miss the target of 1.3.** They ran with three ranges for each worker at a load of 200 to 300 on 32 cores, where a job with no skew gave 1.38. The second
column also has a new row format, which raised the median. The target is for equal machines, and those were only modelled, in `crates/control/scheduler/tests/night`:

| Share of the rows in one missed value | 0.2% | 1% | 5% | 30% |
|---|---|---|---|---|
| 188 workers, direct; worse of two seeds | | 1.15 | | 1.06 |
| 400 workers, reduce-side merge | 1.15 | 1.11 | 1.14 | 1.20 |

A fast worker already stops at 1.35 times the median. A limit of 1.15 held unequal machines to 1.2 in the model, but cost 1 to 7% of the time, so it was left.

In the same model, losing 4 of 188 workers at 90% took 41.0 s on average with whole tasks, and 38.5 s with splitting, against 34.4 s clean. Losses at 30 and 60%
did not change, since no slot is idle then. On 800 workers, whose reduce tasks are short, it gained under 1%.

## Wrong guesses

- **That a range is oversize whenever it is more than a slot's share.** A small job has fewer tasks than slots on purpose. Every task was split, and the bytes nearly tripled.
- **That fragments can start in order.** Consecutive ones read the same holder. With 30% of the rows hot, shuffling them took the model from 44 to 47 s down to 35.5.
- **That a hot part's owner can still reduce it.** Once its merges are split, its runs are elsewhere. It received 1.4 times the median. With both corrected, 5% of hot rows on 400 workers took 44 s in place of 54.
- **That one worker need be woken for each fragment.** That worker could decline each time, and the job hung. The simulator found it.

## Not built

A straggler's speculative attempt is still a whole task, and a clean stage's last tasks are not split: no slot is idle when they start. A fragment is never split again.
