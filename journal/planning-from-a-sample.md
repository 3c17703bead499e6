# Planning from a sample

**The problem.** Where a record goes must be fixed before the job starts, or a redone task would not give what its
first attempt gave. Yet the right routes, ranges and levels depend on data that nobody has read.

The other way is to measure during the job and amend the plan through the log. That adds a state to every recovery
path, so it was not built. Instead every choice is between ways that are all correct and all bounded, and the tasks
adapt in what is theirs alone: how much to combine, how finely to sort a range, when to spill.

The planner reads 131,072 rows from several places. From them it takes the dictionaries, the hot values, the packed size
of each kind of record, and for each stream how fast new keys appear. The share of keys seen once is the slope of that
curve on logarithmic axes, and the slope is taken to hold.

**It errs high,** as it was meant to: on 16 million rows it expects 1.1 million routes and 1.4 million customers, where
the whole result has 403,273 rows. The cost is more ranges than needed, and a disk estimate of 26.5 GiB for a job on
1,000 workers that writes about 20. [A closer estimator](estimating-groups.md) has since replaced it for most inputs.

**A wrong guess: that a key seen twice is evidence of few keys.** A test input made of the same files many times over
was planned as two ranges, because no key was seen only once. Sorted input would do the same, since there a key's rows
come together: millions of groups would go to one task. "Once" now means in one place, however often (`a5d4a66`).
Identical copies of files still fooled it, until the sample learnt to skip them.

**What a sample cannot see.** A *group* that turns hot late does no harm, since rows are routed by value and partials
are combined. A distinct *value* that turns hot late, outside the sample, goes to one reduce task. That task stays in
its memory and gives the right answer, but it is slow, and it is the known gap in this design.

**The sample read far too much.** On one-core VMs the client's clock ran a second past the job's, because the scan's faster
reading applied to the sample too, and 100 MB crossed the network. With a megabyte from each place (`416e38f`) the gap is 0.4 s.

## Levels

`shape.rs` costs one, two and three levels by bytes, reads, requests and a fixed time for each level. Its constants were
later [fitted to separate machines](cost-model.md).
The fan-in, the ranges for each slot and the rule that later exchanges keep to the first one's grid come from the timing
model in [scheduling-the-night.md](scheduling-the-night.md).

A first check, at `8179216`: 100 workers on one machine of 32 cores, their folders in memory, 600 million rows from a
cluster table, three rounds, every answer exact. There is no real network here, which flatters more levels.

| Levels | Fan-in | Seconds | Pairs | Sent | Median transfer | Busiest against median |
|---|---|---|---|---|---|---|
| **1, the planner's choice** | 99 | 10.3, 8.3, 8.6 | 9,702 | 14.8 GiB | 224 KiB | 1.34 |
| 2 | 11 | 10.0, 7.8, 8.0 | 2,400 | 26.3 GiB | 704 KiB | 1.22 |
| 3 | 6 | 10.8, 11.5, 11.3 | 1,600 | 35.2 GiB | 1.3 MiB | 1.41 |

The choice is within 7% of the best. That two levels win at all while sending 1.8 times the bytes was not expected: on
loopback, requests cost more than bytes. A fan-in of 2 was refused, as its seven levels needed more disk than there was.
