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

A later check by hand compared about 90 awkward cases: subqueries, old calendars, odd partition values, and files whose types contradict the
table's. It found one bug. Above an aggregation, `input_file_name()` named a file of the result, so such a query now stays in Spark. Two more
differences, both on files that contradict their schema, were added to the documented ones.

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

[`bench/spark_plugin.py`](../bench/spark_plugin.py) times the rollup of 384 million rows (10.2 GiB), from submitting it to written output. The binary was
that of `8bf55a04`. Every run from Spark gave the same digest of its 4,859,504 rows, as did the one output of Tidewater alone that was checked on each machine.
The machines were shared VMs. On one of them, the same job took from 5.7 to 11.5 s within ten minutes, so only alternating runs can be compared closely.

### Eight machines

Spark 4.3 ran in standalone mode, with one executor on each of eight four-core machines, and a ninth for the master and the driver. There was no shared disk. So
every machine had the same generated input on its own disk, and Spark wrote the output to an HDFS on the ninth, with one replica. Caches were not dropped.
An executor had 6 GiB of heap, 4 GiB off the heap, and 2 GiB of overhead, of which the plug-in's worker took its default half.

Spark alone ran [the query that was rewritten for it](benchmark.md#tuning-spark), and the plug-in ran the query as written. With 64 partitions, Spark's first
query took 91.0 s with an uncompressed shuffle and 86.1 s with LZ4. The runs below used LZ4 and 192 partitions, which made no clear difference.
In all runs, `spark.network.timeout` and `spark.worker.timeout` were cut to 10 s, and a failed fetch was retried once, after 1 s. Speculation was not tried.
A lost machine was cut off from the network, so that it fell silent. It came back before the next query.

| Seconds | First query | Later queries | One machine lost |
|---|---|---|---|
| Spark | 88.3, 85.9 | 71.2, 68.3 | 110.0, 107.8 and 109.5, with the loss at 22 s |
| The plug-in | 18.1, 15.5, 14.8, 14.9 | 6.8 to 8.8, with a median of 7.2 in ten | 12.6, 12.6 and 15.1, with the loss at 1.3, 2.5 and 4.7 s. 15.8 for the leader's machine, at 2.2 s |
| The plug-in, before the change to its scan below | 15.6, 14.8, 15.3 | 7.4 to 8.5, with a median of 7.9 in seven | 13.8, 12.8 and 12.7, with the loss at 2 s |

So the plug-in is 9.6 times as fast on a clean run, 6.9 to 8.7 times with a loss, and **only 5.8 times on an application's first query.** In one first
query of 14.9 s, Tidewater's job took 4.7 s, and Spark's cold executors took 6.4 s to write the result.

We expected the first run on separate machines to find a bug in addresses or membership, and it found none. We also expected Tidewater's recovery to set
the cost of a loss. Its job took 6.6 to 8.3 s in place of about 4.7. The rest was Spark, which sent tasks to the silent executor and waited for its own timeout.

### One machine

The targets are 8 times the speed of tuned Spark, and at most 1.3 times the time of Tidewater alone. Two eight-core machines each ran everything,
with `local[8]` and the input in memory. Spark had 8 GiB of heap and 8 GiB off the heap. Its shuffle was compressed, because it did not otherwise fit on the
disk. [On another machine](benchmark.md), uncompressed, it took 167 s.

| Seconds | First query | Later queries |
|---|---|---|
| Spark 4.3, with the rewritten query | 208.7, 201.6 | 210.1, 213.7 |
| Comet 1.2.0 on Spark 4.1, with the same query | 204.2, 174.1 | The first query's shuffle was still on the disk, and the second's did not fit |
| The plug-in, with the default 402 MiB for its worker, before the change to its scan | 15.9 to 18.8 | 11.1 to 16.9 |
| Tidewater alone, as one worker of 402 MiB | | 11.7 to 15.7 |
| The plug-in, with 10 GiB for its worker and a heap of 2 GiB | 13.0 to 16.8, with a median of 14.1 in six | 7.4 to 11.4, with a median of 9.3 in 18 |
| Tidewater alone with its defaults, in turns with the row above | | 6.3 to 9.2, with a median of 7.5 in 18 |

The first target is met by every run: by the medians with 10 GiB, the plug-in is 14 times as fast on the first query, and 22 times on later ones. The second is met on
later queries, at 1.23 (1.07 to 1.35 in the six turns). **It is missed on the first query, at 1.9, and with the default memory,** at about 1.75 against a Tidewater
that may use the whole machine.

The first measurement was that 1.75, and we had assumed that Spark's writing was the cause. Over half of the gap was memory: the command keeps the 7 GiB of its
shuffle in memory, and the small worker wrote it to disk. The rest, about 2.3 s, is Spark's. A profile of its tasks put 54% in Spark's own Parquet writer,
which the plug-in cannot change, and 40% in reading and converting the result.

| Attempt | Result |
|---|---|
| Give the worker more memory | Later queries fell from about 12.4 s to 9.3. The default stays, because a cluster manager kills an executor that exceeds its overhead |
| Read the driver's result with Spark's own file scan, in columnar batches, in place of one task for each file | About 1% on one machine. On eight, 96 tasks became 32, and 7.9 s became 7.2. Kept |
| Return integer sums as BIGINT, which spares Spark a `BigDecimal` | About 3%, as a share of the job's own time. Removed |
| Let Tidewater write the final files | Not built. It would bypass Spark's commit protocol, its options for writing and the table formats |

## The exact rules

The manual of 0.4.0 leaves out these details.

An aggregation stays in Spark wherever Tidewater's answer could differ. The common cases are:

- An expression that depends on a session time zone other than UTC.
- Arithmetic and casts that could overflow, with `spark.sql.ansi.enabled` off. Sums are still pushed down.
- Input that Spark has already partitioned or bucketed by the keys.
- Struct fields, columns with defaults, `input_file_name()` and `_tmp_metadata_row_index`.
- Filters for which Spark itself can skip matching rows, such as comparing a float with zero or NaN.
- An aggregation over `UNPIVOT` or a sliding window, unless a key tells a row's copies apart.
- Delta tables with deletion vectors or column mapping, and Iceberg tables with delete files, imported files or renamed
  columns.
- `spark.io.encryption.enabled`, `spark.sql.caseSensitive`, `spark.sql.optimizer.metadataOnly`, or a `LEGACY` rebase
  mode.
- Files whose types contradict the table's, or that have a `.crc` file but no page checksums.

Where Spark has no single answer, the plug-in gives one that Spark can give. For example, it keeps a NaN that passes a
filter, as Spark does with `spark.sql.parquet.filterPushdown` off.
