# The Spark plug-in: push the aggregation down, and leave the rest to Spark

**The problem.** Larkspur's rollup runs on Spark, and nobody replaces a nightly job on the strength of a benchmark. The job had to
get Tidewater's speed from a jar and two settings, with no answer changed.

## What to replace

A prototype timed the rollup on 12 million rows and 3 cores, in single runs.

| Option | Finding |
|---|---|
| Spark's shuffle manager | A profile put 73% of Spark's time in aggregation and 23% in the shuffle, so even a free shuffle gives at most 1.3 times |
| Aggregate pushdown in Spark's data source API | It has one flat list of keys, and so cannot carry grouping sets |
| **An optimizer rule that replaces the aggregation** | 25.4 s became 2.1 to 2.7 s |

The rule runs just before the cost-based optimizer. A planner strategy would see a finished plan and disturb nothing, but by then Spark has
rewritten several distinct counts into two aggregations, of which Tidewater could run only the cheaper. The early rule has two hazards. It must leave correlated
subqueries alone, since Spark looks for their aggregation to give an empty group a count of 0. And it must let Delta choose a snapshot first.

## How the answers stay Spark's

- **Spark finishes each function.** Tidewater returns exact sums and counts, and these become the state of Spark's own `Sum` or `Average`. Writing
  the final division by hand would have missed that Spark averages small decimals as doubles, by a later rule.
- **Spark plans the scan.** The rule translates Spark's physical plan for the aggregation's input, so it has no pruning, listing or table format of its own.
- **Any failure falls back.** Tidewater is stricter than Spark in places, as with `date_trunc` in the year 1. So the allow-list has to
  exclude only different values, and a real error comes from Spark, with Spark's error class.

The differential tests found three cases in which Spark disagrees with itself. We had assumed that any difference would be Tidewater's.

| Case | Spark | The plug-in |
|---|---|---|
| `WHERE x IN (0.0, 0.5)`, over -0 | Its Parquet filter skips the rows, although -0 equals 0 in its SQL | Leaves such a filter to Spark |
| `WHERE x = 'NaN'`, in a file from pyarrow | It skips the row group by its statistics | The same. `x > 1` can lose a NaN too, but is too common to decline, so that is documented |
| A folder `p=-2` of a DECIMAL(4, 2) column | Reads it as -0.02 | Leaves the scan to Spark |

Tidewater also returns a minimum of -0 as 0. The plug-in counts each group's positive zeros, and restores the sign if there are none.

## How it runs

| Question | Chosen | Not chosen, by reasoning alone |
|---|---|---|
| How do tasks get the result? | As Parquet, from the driver's file server or else from a shared folder. The first version always needed the folder, which made a third setting | Flight SQL sends it all through one gateway. Fetching from the workers needs no shared folder, but needs a client's key on every executor, and a result that lasts as long as Spark's lineage |
| How does Spark cancel it? | A Spark job of one idle task stands for the job, since Spark tells nobody else of a cancellation | Running the client in that task would tie the job to one executor |
| Who founds the cluster? | The first executor. The driver removes lost workers, and starts again if a majority is lost | Barrier mode restarts every task when one fails, which discards Tidewater's recovery |

One wrong guess: the first messages between the driver and the executors were case classes. That worked on a local master, but on a cluster it
ended every executor, because Spark decodes replies with a class loader that does not see the jar. They are now tuples.
