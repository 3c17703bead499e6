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

After those three, 550 random queries on both versions of Spark gave no difference. Of the 400 whose counts were kept, 312 ran on Tidewater,
73 were declined, 9 fell back and 6 failed in both engines.

Tidewater also returns a minimum of -0 as 0. The plug-in counts each group's positive zeros, and restores the sign if there are none.

## How it runs

| Question | Chosen | Not chosen, by reasoning alone |
|---|---|---|
| How do tasks get the result? | As Parquet, from the driver's file server or else from a shared folder. The first version always needed the folder, which made a third setting | Flight SQL sends it all through one gateway. Fetching from the workers needs no shared folder, but needs a client's key on every executor, and a result that lasts as long as Spark's lineage |
| How does Spark cancel it? | A Spark job of one idle task stands for the job, since Spark tells nobody else of a cancellation | Running the client in that task would tie the job to one executor |
| Who founds the cluster? | The first executor. The driver removes lost workers, and starts again if a majority is lost | Barrier mode restarts every task when one fails, which discards Tidewater's recovery |

One wrong guess: the first messages between the driver and the executors were case classes. That worked on a local master, but on a cluster it
ended every executor, because Spark decodes replies with a class loader that does not see the jar. They are now tuples.

## Timings

[`bench/spark_plugin.py`](../bench/spark_plugin.py) times the rollup from submitting it to written output, with `local[4]` and the input in memory.
Every run from Spark gave the same digest. The worker had its default share of a 12 GB heap, 614 MiB, and the binary was the tests' build, with overflow
checks. **The machine's 32 cores were shared, so the CPU seconds say more than the times.**

| 48 million rows | Seconds | CPU seconds | Load |
|---|---|---|---|
| Spark 4.3, with the tuned query and settings | 54.4 | 228 | 40 |
| The same, earlier | 117.4 | 198 | 113 |
| Comet 1.2.0 on Spark 4.1, with the tuned query, twice | 55.7, 85.0 | 190, 181 | 117, 125 |
| The plug-in, the application's first query | 8.4 | 33.8 | 45 |
| The plug-in, its next three | 5.8, 5.6, 4.8 | 21.0, 20.0, 18.6 | 43 |
| Tidewater alone | 3.7 to 4.1 | 14.5 to 15.7 | 39 |

| 120 million rows, at a load of 90 to 130 | Seconds | CPU seconds |
|---|---|---|
| The plug-in, first query | 21.3 | 51.4 |
| The plug-in, its next three | 14.1 to 17.4 | 37.4 to 39.4 |
| Tidewater alone | 9.4 to 15.7 | 32.5 to 35.7 |

The targets are 8 times Spark's speed and within 1.3 times of Tidewater alone, on 384 million rows. **That size has not been run,** nor has a
cluster of separate machines. On 48 million rows, the first query is 6.5 times as fast as Spark's first query, and later ones are 9.6 times as fast as
that. They take 1.4 times as long as Tidewater alone. The plug-in's own cost is 3 to 5 CPU seconds at both sizes, and about 13 more in the first query, so
its share falls as the input grows. We did not profile it. It includes reading the result and writing it again from Spark.
