# The journal

Each entry records one design decision: the problem and its evidence, the options with their measurements, the choice,
and the wrong guesses. An entry says when an option was only reasoned about or modelled. The commit in the last column
is where the choice was made or measured. Where that column is empty, `git log` on the entry gives the commit.

Entries are history, so they keep the figures of their time, and the names that files and tests had then. [ARCHITECTURE.md](../ARCHITECTURE.md) describes
the present design, and this index marks the entries that a later one has superseded.

To understand the design, read these first: [routing rows](routing-distinct.md), [the row format](row-format.md),
[writing each row to disk once](merged-spills.md), [the reduce-side merge](reduce-side-merge.md),
[the task graph](task-graph.md) and [redirecting readers](redirecting-readers.md).

Older entries use some words that the [glossary](../ARCHITECTURE.md#glossary) has since replaced:

| In older entries | Now |
|---|---|
| the floor | The scan-only time: the time just to read and decode the input of [the rollup](../tools/datagen/src/rollup.sql) |
| must or target, aim | A required target and a stretch target, both set before the work began |
| label, copy | Failure domain, replica |
| lane, stream | Column vector, record kind |
| seal a run, backup attempt, guest | Finish a task, speculative attempt, a worker that runs another group's tasks |
| sheaf | Radix partition |
| bench a worker | Exclude it. [scheduler-parts.md](scheduler-parts.md#former-names) has the scheduler's other former names |
| seat | One of a limited number of connections |
| patience | Timeout |
| sitting | One benchmark run |
| night | One run of the rollup |

## The shuffle

| Subject | Decision | Commit |
|---|---|---|
| [Routing rows for a distinct count](routing-distinct.md) | Each row is sent once, by the hash of its distinct value, so a hot key overloads no reducer | `5b20dbf` |
| [Encoding each row once](row-format.md) | A row gets its final bytes when the map partitions it, and moves between buckets without being decoded | `7e70ae3` |
| [A second pass over the cost of a row](row-cost.md) | Reuse pages and table sizes between tasks, and compile the codec for AVX-512 too. A branch-free probe and finer buckets lost | `01c4f4bd` |
| [The cost of moving rows](moving-rows.md) | Let one thread fault each huge page, and copy cached input in small pieces. Background writes, larger sends and a longer fetch window lost | `e96afb46` |
| [Fewer bytes, and rare rows](row-bytes.md) | Sort blocks where bandwidth is short, keep a full table's frequent groups, and classify rare rows apart. Larger dictionaries lost | `1dde9fb6` |
| [Sorted runs, columnar blocks and a push shuffle](three-alternatives.md) | All three were built and timed, and none was faster | `f3c86ac` |
| [Full disk speed in 64 MiB](disk-io.md) | Use direct I/O from huge pages, and submit reads together | `cadbefb` |
| [Writing each row to disk once](merged-spills.md) | Append spills to one log for each bucket, and evict the longest logs | `0b079fe` |
| [Lessons from a hundred machines](many-machines.md) | The number of requests matters as much as the number of bytes, so use a direct exchange for as long as possible, and recompute lost runs. **Partly superseded** by [reduce-side-merge.md](reduce-side-merge.md) | `40d117b` |
| [The compact shuffle](compact-shuffle.md) | The map adds the measures of common groups, and their rows travel bare. Today's rows with a second preset, in place of a new block format | |
| [Its second design](compact-columns.md) | Rows of whole words in buffers, and sorted columns in runs. A third to a half fewer bytes than the plain route, for 1.0 to 1.1 of its processor time | |
| [The encoding and the topology](encoding-and-topology.md) | One model chooses both. A cheaper compact merge still loses on small workers. Fewer distinct tasks, and a grid in waves. Writing behind failed | |
| [The reduce-side merge](reduce-side-merge.md) | Each worker fetches its part in waves during the map stage, and reduces it from its own disk | `28959b0` |
| [Smaller parts for slower workers](unequal-parts.md) | Size the parts of a reduce-side merge by each owner's speed, and steal no work afterwards | `498cda3` |
| [The first run format](run-format.md) | Rows were bit-packed in hash buckets. **Superseded** by [row-format.md](row-format.md) | `5b20dbf` |
| [Compressing packed rows](compression.md) | Each block was sorted and its common keys were coded. **Superseded** by [row-format.md](row-format.md) | `3300562` |
| [Width classes and ranks](width-classes.md) | Two bits chose the width of each number. **Superseded** by [row-format.md](row-format.md) | `eaf25c0` |
| [Prefetching during the map stage](prefetching.md) | **Removed.** It lost every comparison on separate machines | `4052cca` |
| [Counting distinct values while the map runs](counting-in-waves.md) | A wave is an early attempt at a reduce task, and leaves a checkpoint that is only a cache. It gains 8% where the disk is the limit, loses on 47 machines, and is off by default | `16f53130` |
| [A shuffle larger than the disks](passes.md) | The leader frees reduced runs, and then has the producers keep some hash ranges in each pass | `2928b726` |
| [Passes through faults](passes-through-faults.md) | Faults make the disks uneven, so replicas go where there is room. An exchange that fits is not thrown away for a later one | |

## Aggregation

| Subject | Decision | Commit |
|---|---|---|
| [One representation for every record](records-as-lanes.md) | Records are column vectors (then called lanes) of 64-bit words, and a vector of zeros takes no space. **Partly superseded** by [updating-groups.md](updating-groups.md) and [row-bytes.md](row-bytes.md) | `a53e599` |
| [Counting and updating groups](updating-groups.md) | Keep vectors of sums and maxima in an exact hash table. Sorting and stamps were prototyped and dropped. **Partly superseded** by [counting-by-rank.md](counting-by-rank.md) | `4d219b2` |
| [Counting rows by the ranks of their keys](counting-by-rank.md) | A common key stays a rank for the whole job, and a group is found by position. What the realistic scans cost, and why | |
| [What is left in a clean night](clean-night-time-line.md) | A time line against the roofline. No remaining lead is worth over 8%, and the target is missed | |
| [The rollup's targets](rollup-targets.md) | Each target's figure and limit, and the other workloads against DuckDB. No other division of a task's memory gained safely | |
| [Narrow decimals in 64 bits](decimals-in-words.md) | Prove from a batch's magnitudes that nothing overflows, or else use the general kernels | |
| [One lookup for each value and key](duplicate-rows.md) | Find duplicates in a direct-mapped array, and look up one row of each class. **Partly superseded** by [updating-groups.md](updating-groups.md) | `c240844` |
| [One file for each aggregate function](aggregate-functions.md) | A function declares its states, and computes only its final value itself | `e566a4d` |
| [Exact sums of doubles in half the bytes](sums-of-doubles.md) | Store a scaled integer and its exact residual | `cef4383` |
| [UUIDs and codes as integers](string-templates.md) | Learn a fixed pattern from the sample, and pack its digits | `329556d` |
| [The minimum and maximum of strings](string-extremes.md) | Use order-preserving codes, with a separate vector for the other strings | `2c9a634` |
| [The workloads without DISTINCT](other-workloads.md) | Compute decimals in words, predict the residuals of doubles, write wide decimals directly, and drop a top K's losers early. The fixed cost of a query remains | |
| [Pivots](conditional-sums.md) | Compare each dictionary entry once, blend, and skip zeros | `b2c5479` |
| [Ten million string groups](many-string-groups.md) | Bypass the combiner unless one key is hot | `87cf28f` |
| [Keys chosen to collide](hash-flooding.md) | Use random seeds, and a hash in which no keys collide under every seed | `e068e58` |
| [ORDER BY and LIMIT](ordering.md) | One external sort of byte strings gives a total order. **Partly superseded** by [cliffs.md](cliffs.md) | `1ff07c9` |
| [Exact percentiles](exact-percentiles.md) | Count each value, sort by range, and carry the counts across the bounds, so that a hot group is spread over many tasks | |
| [Aggregates that collect](collecting-aggregates.md) | Keep an unordered bag of sort keys and values, and sort it when the group is complete | |
| [Month-to-date distinct counts](month-to-date.md) | Sparse bitmaps for each day, named after the versions of its files. Spark's bitmaps and joins with earlier ids lost | |
| [Performance cliffs](cliffs.md) | Give large dictionaries memory, sort in many tasks, and stagger the sample. **Partly superseded** by [exact-percentiles.md](exact-percentiles.md), which lifts the limit of 64 sort tasks | `42c1ff0` |

## SQL and planning

| Subject | Decision | Commit |
|---|---|---|
| [How much of DataFusion to use](sql-planning.md) | Plan in the client, and evaluate one expression at a time. **Partly superseded** by [whole-statements.md](whole-statements.md) | `26ea282` |
| [Planning whole statements](whole-statements.md) | DataFusion plans the relations, our rules type the expressions, and the client runs what lies above the jobs, on several threads if that is large | |
| [From a statement to one relational plan](one-relational-plan.md) | Unnest and optimize in an algebra of our own with column ids, and delete the client's engine | |
| [An independent check of the one engine's answers](one-engine-review.md) | Compare with DuckDB and with 0.2.1 at once, on other engines' tests and on random plans | Five faults fixed, none of them in an operator |
| [A check of the shortcuts, changes and names](sql-check-short-queries.md) | Read each change, aim queries at its conditions, and compare with DuckDB | Four faults fixed, none in a shortcut |
| [Ordering joins](ordering-joins.md) | Join the pair with the smallest estimated result next, from the tables' rows alone | |
| [Guards, under an optimizer](guards-in-one-rule.md) | A term that can fail never passes its guards. A key that can is NULL where it fails, and is checked | |
| [Joins, unions and nested aggregations](joins-and-chains.md) | Make the chain of stages longer, let each executor scan and cache a dimension, and refuse one that does not fit | |
| [A join, a sort and a window in fixed memory](row-operators.md) | Plain columns, a hybrid hash join, a radix sort of packed keys, and cursors over a buffer that spills | |
| [Arrays, maps and structs](nested-values.md) | Arrow's arrays in batches, and one comparable byte string inside operators | |
| [The worst gaps of TPC-H and TPC-DS](faster-joins.md) | Prune by a broadcast's keys, do first the joins that drop rows, and distrust a sample's count of groups | |
| [One sorter](one-sorter.md) | Sort encoded rows as two columns of bytes. **Reverted:** the largest keys ran out of memory | |
| [Hot keys of joins and windows](hot-rows.md) | Spread probe rows and copy build rows, with witnesses for an outer build side. Cut a partition into segments, with carries from its producers | |
| [Missed hot keys, and large limits](missed-hot-keys.md) | The attempt that is too large reads a sample that producers have left, and its bounds guide the fragments. A large limit is a window | |
| [The session's time zone](time-zones.md) | Put the zone into the type of each instant | |
| [INSERT INTO](inserting-rows.md) | Add the files to the table's current version, and check the save's mode at its commit | |
| [The Spark dialect](spark-dialect.md) | Respell the tokens, mark each statement and view with its dialect, and refuse every function that is not compared with Spark | |
| [Spark's arithmetic, casts and comparisons](spark-semantics.md) | Use our own type tables, and test them against Spark with random expressions | |
| [The meaning of operators and functions](scalar-semantics.md) | Follow what Spark and DuckDB agree on, and refuse the rest. **Partly superseded** by [spark-semantics.md](spark-semantics.md) | `06cae0e` |
| [One reference engine for each function](one-reference-engine.md) | Parse every pattern by its engine's grammar, refuse the rest, and declare each function once | |
| [Planning from a sample](planning-from-a-sample.md) | Fix the routing first, so that a wrong estimate costs only time. **Partly superseded** by [estimating-groups.md](estimating-groups.md) | `01ac276` |
| [Estimating groups and bytes](estimating-groups.md) | Fit a finite Zipf law, count pairs instead of rows, and measure compression | `9361bd1` |
| [The cost model](cost-model.md) | One roofline model with stated limits both plans and sizes. It replaced two models | `c7915b2` |
| [The default size of a local cluster](default-size.md) | Use one worker, with all the cores and most of the free memory | `4daa450` |

## Memory

| Subject | Decision | Commit |
|---|---|---|
| [Queries that are extreme in one way](hostile-queries.md) | Count the memory that grows with the query, and refuse early what cannot fit | `2343512` |
| [Expressions that produce more than they read](growing-expressions.md) | Bound each operation's output just before it runs | `8bc16ee` |
| [Counting the code of a query's functions](program-text.md) | Deduct 2 MiB from the task's limit for each doubling of the distinct operations | |
| [Keeping a task's pages for the next task](spare-pages.md) | Keep a free list within the executor's limit | `486f1fa` |
| [Thirty-two tasks in one process](many-slots.md) | Reuse the pages of finished tasks. **Partly superseded** by [executor-processes.md](executor-processes.md) and [spare-pages.md](spare-pages.md) | `c671a7a` |
| [One binary, linked at a fixed address](fixed-address-binary.md) | Linking at a fixed address saves each worker 5 MiB. **Partly superseded** by [position-independence.md](position-independence.md) | `a1a7109` |
| [Position independence and resident code](position-independence.md) | The fixed address stays in the default build but not in the container image, and only workers under 2 GiB keep unmapping their code | |
| [Resident code that depended on how the binary was installed](large-folios.md) | Cut the program into mappings of 64 KiB, so that a page fault cannot map a whole folio. **Partly superseded** by [single-page-faults.md](single-page-faults.md) | |
| [Starting an executor cheaply, with less resident code](single-page-faults.md) | Register the program with `userfaultfd`, so that a fault maps one page | `355b0bb` |
| [Lending a small worker's idle memory](lending-idle-memory.md) | The task borrowed the memory for large messages. **Removed**, because it could break the cap | `d88b23f` |
| [Why a busy leader exceeded its cap](reply-memory.md) | Requests take turns, so that one step builds few large replies | |

## Reading input

| Subject | Decision | Commit |
|---|---|---|
| [Streaming Parquet pages](streaming-parquet-pages.md) | We wrote our own decoder, because one page can exceed the memory cap | `7a74232` |
| [Reading less for short queries](reading-less.md) | Bound a sort by the sample, index footers, and size splits by their columns. Extremes from statistics were removed | |
| [Large compressed pages](large-compressed-pages.md) | Stream LZ4, and restart a row group when a window does not fit | `f228ba3` |
| [How far to trust a Parquet file](trusting-parquet-files.md) | Use statistics only from listed writers, and never truncate a value | `6529ba9` |
| [Decoding Spark's files](decoding-spark-files.md) | Make one zstd call for each page, specialise the common loops, and do less for each file | `8470aa4` |
| [Decoding Snappy with AVX2](snappy.md) | Decode every byte as a tag, and follow two elements with each load | `1fcd4cf` |
| [Pruning, Hive partitions and Spark's timestamps](pruning.md) | Run the filter's own code on the statistics' bounds | `f85f17f` |
| [Selective filters that statistics cannot prune](late-materialization.md) | Decode the filter's columns first, and skip the other columns' pages | `dd297ae` |
| [The map stage's waits for the disk](waiting-for-the-disk.md) | Keep four reads in flight for each scan, and read the next footer early | `6b87802` |
| [Many small files](small-files.md) | Shorten the client's planning, which took as long as the job | `b04cc13` |
| [Reading S3 in 64 MiB](reading-s3.md) | Download large ranges, and stage them on disk. **Superseded** by the next | `5074da3` |
| [Downloading from S3 ahead of the scan](downloading-ahead.md) | One window in memory across files and tasks, which spills what does not fit | |
| [Splitting one huge CSV file](cutting-csv.md) | The client tracks its quotes from the start. **Partly superseded** by [lossless-csv-types.md](lossless-csv-types.md) | `7a74232` |
| [Inferring CSV types without changing values](lossless-csv-types.md) | One lossless parser for each type serves both inference and the scan | `3e759d5` |
| [Input that cannot be read correctly](refusing-input.md) | Refuse unsupported formats and unknown files before the job starts. **Partly superseded** by [text-formats.md](text-formats.md) and [lake-tables.md](lake-tables.md) | `ec88c97` |
| [Schemas that change](changing-schemas.md) | Merge a sample of the footers by name, and let workers convert each file exactly or fail | |
| [One model for reading text files](inferring-text.md) | A column is typed, real text or doubtful, and a doubt fails only the statements that it affects | |
| [CSV dialects, compression and JSON lines](text-formats.md) | Options follow the path, and JSON shares CSV's parsers | |
| [A million input files](a-million-files.md) | Store a long list as an unnamed table, indexed by split | |
| [Delta and Iceberg tables](lake-tables.md) | The client resolves a snapshot to files and bitmaps, and prunes with the query's own filter | |
| [Reading only what was committed](committed-files.md) | An Iceberg folder needs a pointer to its current version, and Databricks' markers are followed. A feature that nothing uses is not refused | |
| [Telling a local file from its replacement](file-stamps.md) | Compare the inode and the change time, accept an older copy on another machine, and a change time that a new mode, owner or link accounts for | |
| [Types and values that a Parquet schema does not hold](types-outside-the-schema.md) | Folders override files as in Spark, mixed durations are converted, and a collation needs a stated type | |
| [One policy for retrying S3 and catalogs](one-retry-policy.md) | Limit retries by time alone, and lengthen the timeout with each attempt | |

## Writing output

| Subject | Decision | Commit |
|---|---|---|
| [Saving a large result](saving-results.md) | Send a result's replicas while it is being written. **Partly superseded** by [other-workloads.md](other-workloads.md), which encodes the sums | `f328802` |
| [Atomic output without a rename](output-to-s3.md) | The folder has one owner, and `_SUCCESS` is written last | `f85f17f` |
| [Writing straight to the output](direct-output.md) | Tasks stage the files, and the job commits lists of them. Partitioned rows take a quarter of the time | |
| [The workers write the output](workers-write-output.md) | Workers stage the files, and the client commits one attempt of each. The entry also covers partitioned output | |
| [Committing to a Delta table](delta-commits.md) | An ordinary export to a new folder, and one commit with a transaction id | |
| [Changing rows in three kinds of table](changing-tables.md) | Ordinary queries find and rewrite the files, and one conditional commit swaps them | |
| [Paths in a Delta log](bugs/vacuum-deleted-escaped-paths.md) | Escape exactly what Java does, or Spark's VACUUM deletes the file | |
| [Replacing partitions](replacing-partitions.md) | One intent record that is always rolled forward, and no rewrite of a plain folder from itself. It supersedes the entries on such rewrites | |
| [The types of written columns](types-of-written-columns.md) | Trace each column to its source and keep a UUID or JSON. Refuse to flatten a struct | |
| [Storing a table](table-put.md) | Copy Parquet files whole, and rewrite other formats | `d72160c` |

## Scheduling and recovery

| Subject | Decision | Commit |
|---|---|---|
| [A graph of stages](stage-graph.md) | An exchange has several producers and one consumer, and shared output is replicated files | |
| [Cutting a statement into stages](cutting-into-stages.md) | A sample goes through the plan, each row carries its bucket, and a wrong estimate only spills | |
| [Which excluded worker to readmit](readmitting-workers.md) | The one with the fewest broken links to the usable workers | |
| [The task graph](task-graph.md) | Every stage has the same structure, and task state stays out of the replicated log | `004f5c2` |
| [The structure of the scheduler](scheduler-parts.md) | There is one shared core, and each policy owns its state | `e905172` |
| [One owner for the state of runs](run-table.md) | `RunTable` owns coverage and locations, and only `execution` changes shared state. The simulators check it after every event | |
| [Scheduling the nightly job](scheduling-the-night.md) | Workers form a grid, and idle ones help the columns that lost a member. Its budget of connections was **removed** | `9da6735` |
| [Splitting a task during the job](splitting-tasks.md) | Many workers repartition and reduce a task that is too large, or that would leave most slots idle | `c4758dc` |
| [Letting readers keep their progress](redirecting-readers.md) | Redirect them to the recomputed runs, and preempt them while they wait. **Partly superseded** by [worker-states.md](worker-states.md) | `55cfb5b` |
| [Recovering before a death is certain](suspicion.md) | Recompute after 1 s of silence, and take the runs back if the worker returns | `08c4e78` |
| [The cost of losing the leader](losing-the-leader.md) | Elect after 1 s while jobs are open, wait for no dead worker, and keep the result's files | |
| [A new leader of 800 workers went over its cap, and mapped again](leader-memory-on-800.md) | Count adopted runs as part of the space. Keep reports encoded until they are handled | |
| [What a merge waits for](waits-of-a-merge.md) | For TCP's first window, and for handshakes. A wide first window and connecting ahead bring it to the link's limit, and larger buffers do not | `424f2ab3` |
| [Where the time goes on the scale model](scale-model-on-16.md) | It is within 1.15 of what its disks need. Short last splits gained nothing that could be measured, and were removed | |
| [0.4.0 on 66 machines, under faults](faults-on-66-machines.md) | Every night was exact, but a short fault of a third of the machines made it four to six times as long | `e1ae0fae` |
| [A third of the machines goes away](a-third-goes-away.md) | What a cut, a pause and a restart cost before and after the ledger of disk space | |
| [A plan for the tail](plan-for-the-tail.md) | Redo late parts, connect early, and fit parts to disks. Balance alone would leave 43 s | `e1ae0fae` |
| [Towards twice the limit on 800 workers](twice-the-limit.md) | The worst bad night takes 46 s against 66, and a clean one 35 against 55. Processor time and the leader's loss are what is left | `2c64c1ce` |
| [The night of 0.4.1 on 800 workers](the-night-of-0.4.1.md) | On slower machines, the worst bad night takes 57 s against 95, and a clean one 53 against 69. Late verdicts on slow sources are what is left |
| [What the fixes of 0.4.1 cost](speed-of-0.4.1.md) | No suite is over 4% slower than in 0.4.0. `table put` and one short rollup are slower |
| [Where the time goes on 800 workers](where-the-time-goes.md) | 62 s against a limit of 18, mostly in the merge and behind slow machines. A merged shuffle stays plain, and a job runs the splits that were planned | `30cd7ae8` |
| [Workers over their cap after a restart of 800 members](memory-on-800-workers.md) | Shrink the queues of a follower, and trim the heap before a task | |
| [Owners that fall behind](owners-that-fall-behind.md) | An owner that advances at under 0.4 of the median loses its part, and the others merge it again. **Superseded** by [late-owners.md](late-owners.md) | |
| [Late owners](late-owners.md) | Idle workers redo the parts of the owners that are projected to end last, and late owners leave other work to them | `ee89ec16` |
| [One worker state](worker-states.md) | There are five ordered states and one rule of preemption, and jobs take turns | `84c3d19` |
| [Distinguishing a fault from overload](overload.md) | Ping a silent peer, and probe a suspect together with two healthy workers | `761a0d8` |
| [Slow machines](slow-machines.md) | Compare work per busy second, exclude the outlier, and probe it until it recovers. **Partly superseded** by [overload.md](overload.md) | `c6f5016` |
| [Attributing a failed attempt](blame.md) | Count it against both the task and the workers until the evidence decides. **Partly superseded** by [worker-states.md](worker-states.md) | `004f5c2` |
| [A task that crashes its workers](crashing-tasks.md) | Count only real crashes, by one rule, and let the launcher restart the worker. Its middle sections describe a design that was **removed** | `29f5685` |
| [Finding lost runs](finding-lost-runs.md) | Holders check all their runs, and readers wait for a recomputation. Discarding good runs made it worse | |
| [Sharing the slots](sharing-slots.md) | A job's weight grows with its size and with the crowd, and it is never preempted below its share. **Partly superseded** by [priorities.md](priorities.md) | |
| [Priorities](priorities.md) | Divide the slots among pools first, by priority, deadline and length, and keep a credit for shares below one slot | `2012eaf7` |
| [The fixed cost of a small query](small-queries.md) | Run it as any other job, but without the log or replicas, and run it again after a fault | `5043edf8` |
| [A map that ran on few workers](mapping-again.md) | Map some splits again on the workers that have become free. Moving the job during its map lost | |
| [Copying runs](copying-runs.md) | A run has a set of holders. Small, costly runs get a copy, and a worker that gives notice is emptied the same way | |
| [Keeping readers at work through a loss](readers-through-a-loss.md) | Merges end without a lost source, and the whole cluster redoes a lost worker's parts. Starting tasks early gained nothing | |
| [Steady losses](steady-losses.md) | Preempt the cheapest readers. Copying the map's runs lost, and so did splitting tasks to fit between two losses | |
| [Clean and bad nights, against 0.2.1](nights-after-copies.md) | A bad night takes 0.47 of the time with the default options, and 0.78 with the same plan. Clean nights miss their target | `36714258`, `da14360d` |
| [Ending a job under steady losses](ending-under-steady-losses.md) | Readers report stalls, a restarted process keeps its runs, and the result's replicas are restored before the commit. Pausing readers was not built | |
| [The runs of a worker that keeps restarting](runs-of-a-restarting-worker.md) | They are recomputed. Adopting them at each return stalled a job for good | |
| [One loss in eight workers, and stored input](one-loss-in-eight.md) | That loss cannot cost under 1.55 s. Workers that mapped remotely were wrongly taken for weak | |
| [One rule for excluding a worker](one-rule-for-blame.md) | One list of incidents, and a limit above twice the median in each role | |
| [Placing work by speed and free disk](placing-by-speed.md) | A weak link holds fewer runs, and work leaves a weak owner. Letting it leave any owner gained nothing | |
| [Retrying a link](retrying-links.md) | One timeout excludes nobody, and the excluded workers are a vertex cover of the links that keep failing | |

## The leader

| Subject | Decision | Commit |
|---|---|---|
| [How the leader and its workers communicate](sessions.md) | Each direction is one channel of numbered messages | `8d7be58` |
| [The leader at a thousand workers](a-thousand-workers.md) | Keep log entries small, and lengthen timeouts while the leader is behind | `bc223c1` |
| [Elastic workers](elastic-workers.md) | They have only a session, under an id that is a hash of their address | |
| [The spill store](spill-store.md) | Readers never go to the store. A worker serves what is there, and reads ahead for them | |
| [What grew with the square of the fleet](four-thousand-workers.md) | Workers ask about peers instead of being told, and the leader takes heartbeats in batches | |
| [Long lists of files](long-lists.md) | Pack them, and send them in paced chunks. **Partly superseded** by [a-million-files.md](a-million-files.md) | `8412629` |
| [Never running a job twice](running-once.md) | Remember a fixed number of request ids, and refuse what may have been forgotten | `8d7be58` |
| [A request id that is reused for another request](reused-request-ids.md) | Keep digests of the request, and not of the plan | `d1022ef` |
| [What SIGTERM should do](stopping.md) | Keep serving until no job needs the worker, within a grace period | `4bf19e2` |
| [Short steps during a recovery](leader-steps.md) | Keep the list of sources cached, settle losses together, and stop each loop at a count of operations | |
| [Space, copies and retries at full size](space-at-full-size.md) | Spent runs give way to the result, a new leader continues a pass, and five smaller repairs | |

## Consensus and storage

| Subject | Decision | Commit |
|---|---|---|
| [The replicated log](consensus.md) | Every worker votes, and elections stay cheap at 1,000 workers | `e358610` |
| [Restarting from a disk that may be old](old-disks.md) | Compare logs with the other workers before voting | `e358610` |
| [A restart while only a bare majority is up](restart-marker.md) | A marker in tmpfs shows that the log is current, and recovery epochs catch a copy that ran elsewhere | `3e885dd` |
| [A damaged or missing log](damaged-logs.md) | A watermark distinguishes corruption from a torn write, and files are quarantined | `235ddfd` |
| [Recovering from the loss of a majority](lost-majority.md) | A save is confirmed only once its log entry is in two failure domains, so an export can find it | `5b056f4` |
| [Rolling upgrades](upgrades.md) | The writer picks a version that its readers know, and a job runs on one build only | |
| [No work in old formats](no-work-in-old-formats.md) | One log entry migrates a folder of formats 10 to 12, before there is a leader | |
| [Storing and copying replicas in one mebibyte](store.md) | Put checksums between the pages, and hold no buffer for a stalled peer | `553d6bd` |
| [Copysets](copysets.md) | Each worker is in four sets of three, which change little when members do | `56d9d89` |
| [Deleting files that nothing needs](collecting-files.md) | Delete a file only by a catalog that is known to be newer than it | `8d7be58` |
| [Deleting replicas and ending drains](one-rule-for-replicas.md) | Delete a replica only after its holders have verified theirs. A drain ends when the folder is empty | |

## Processes, the network and security

| Subject | Decision | Commit |
|---|---|---|
| [The worker's process](worker-process.md) | Its control thread never blocks, and it unmaps code that has finished running. **Partly superseded** by [position-independence.md](position-independence.md) | `3f5a1e5` |
| [Running tasks in child processes](executor-processes.md) | Each slot has a process under `RLIMIT_DATA`, and the worker keeps the network and the runs | `b90be49` |
| [Planning in a child process](planner-process.md) | Each query gets a process, which a timeout or a cancellation kills | `72bd581` |
| [One port and plain frames](network.md) | Connections keep no buffers, and time out only on a lack of progress | `9ce7f7b` |
| [Authenticating on loopback](local-keys.md) | A local cluster makes a shared key, which authenticates both ends and encrypts nothing | |
| [A crowd of clients](overload-by-clients.md) | Only idle connections are evicted, other callers back off, and tasks read before clients | |
| [Encryption in little memory](encryption.md) | rustls does the handshake, and only its ciphers are kept afterwards. **Partly superseded** by [standard-tls.md](standard-tls.md) | `19aed7e` |
| [tokio-rustls wherever it fits](standard-tls.md) | Our own record layer carries only the connections that a small worker has no buffers for | |
| [Who is trusted with what](trust.md) | Each role has a key, and everything from a client is validated | `40a11b4` |
| [Founding a cluster](cluster-init.md) | Only a client's command founds one, and the workers pledge to one attempt | |
| [Removing dead members](removing-dead-members.md) | Each join replaces one dead member, which stays until its files are verified elsewhere | |
| [The smallest cluster that may change](three-members.md) | One or two members for ever, or never fewer than three | |
| [The default failure domain](kernel-failure-domains.md) | The kernel's boot id, in place of the host's name | |
| [When a recovery has succeeded](recover-success.md) | Only if the missing logs cannot have a later save | |
| [Addresses of two clusters](cluster-identity.md) | Compare all the addresses before the first request | `f803f7e` |
| [Identifying a local cluster's processes](local-cluster-processes.md) | Each process holds a lock, instead of writing a pid file | `8a5ff81` |
| [Flags, variables and the settings file](settings.md) | The file's settings are added to the command line as flags | `4ec83d0` |

## Clients and monitoring

| Subject | Decision | Commit |
|---|---|---|
| [Finding the leader among frozen workers](finding-the-leader.md) | Probe a few at a time, and wait for none of them | `d72160c` |
| [Flight SQL](flight-sql.md) | The job runs in the first call, and a ticket can be used once. **Partly superseded** by [whole-statements.md](whole-statements.md) | `1c1c2a9` |
| [The Spark plug-in](spark-plugin.md) | Push the aggregation down, and let Spark plan the scan and finish each function | |
| [The Python package](python-package.md) | Run the binary with Arrow output and JSON events, and package the binary that is already built | |
| [Reporting the hottest keys](hottest-keys.md) | They come from the sample at first, and are exact at the end | `6abda3a` |
| [Fitting the terminal](terminal.md) | Fold wide tables, and truncate nothing | `2d4dca8` |
| [Monitoring a thousand workers](watching.md) | One background task polls the leader, and page requests never do | `f838e7a` |
| [The web page](web-page.md) | It starts with one sentence that says what is wrong, and draws the job's stages | `f838e7a` |
| [Writes and overload in the gateway](gateway-writes-and-waiting.md) | A write needs a header that asks for auto-commit, and callers wait in place of being refused | |
| [The outcome of a statement](statement-outcomes.md) | The catalog records it beside the job, and takes a client's silence for a failure | |
| [Late retries of writes](late-retries.md) | Keep the ids of old writes in a Bloom filter, and refuse their retries | |

## Measuring and testing

| Subject | Decision | Commit |
|---|---|---|
| [The baseline](baseline.md) | Later commits are timed against the first one that ran the rollup | `1f456c8` |
| [A benchmark that is fair to other engines](benchmark.md) | Run each engine in its best configuration, and check every answer | `f35a2f7` |
| [The rollup on separate machines](separate-machines.md) | Runs on 47 to 800 workers, with each target met or missed | `ce4eda1b` |
| [The nights before 0.2.0](release-nights.md) | The latest runs, against 0.1.0 and the baseline. A late loss still costs too much. Blocks are sorted only where a stated limit is low | `37f4777a` |
| [A second, realistic kind of scans](realistic-scans.md) | Compute bursts, duplicates and late rows from each row's position | |
| [Holders that vanish within seconds](vanishing-holders.md) | Stopping, suspected and dead members count alike. Several at once end every wait of repair | |
| [The spot night as one command](spot-night.md) | Every machine derives the same events from a seed. Traces of its nights show what notice and a slow worker cost | |
| [Views, macros, schemas and temporary tables](names.md) | Each is text or an ordinary table, so nothing has a second way to run | |
| [Losses on 47 and on 200 machines](losses-on-47-machines.md) | The gains of one machine mostly did not carry over. Waves lose, and on 800 workers the leader passed its cap | |
| [Each query of h2o and ClickBench](standard-queries.md) | The times behind the published summary | |
| [The nights before 0.3.0](release-nights-0.3.md) | On 800 workers a loss costs under a second in place of eleven. Clean nights gained nothing, and the cost model is up to 44% too low | `800c3468` |
| [Version 0.3.0 on one machine](release-timings-0.3.md) | Every run against 0.2.1, the baseline, DuckDB and Spark. A bad night takes about half of 0.2.1's time on slow links, and no less on 8 workers | `a04dd277` |
| [Version 0.2.0 on one machine](release-benchmark.md) | Every run against 0.1.0, the baseline and DuckDB. Two targets were met, and four were missed | `7149c409` |
| [Earlier benchmark results](earlier-benchmarks.md) | The published runs from before the present row format. **Superseded** by [docs/reference/benchmarks.md](../docs/reference/benchmarks.md) | `74383c9` |
| [Realistic wide workloads](wide-workloads.md) | Add seven queries over 40 columns that Spark writes, and two more engines | `0ce3dde` |
| [The sample data generator](generator-extension.md) | Run it as an extension of the executor, and not as a variant of the plan | |
| [A reference answer for billions of rows](reference-answer.md) | Compute it from the seed, without reading any file | `1a1baeb` |
| [The simulator](simulator.md) | Run the real control code on virtual time | `aa590fe` |
| [Checking the promises from outside](audit.md) | Inject real faults, and check a history in which every write is unique | `dc27a19` |
| [Long runs of the audit](audit-runs.md) | The seeds, faults and results of each run | |
| [Running the tests side by side](parallel-tests.md) | One pool for all languages, with spare, shared and own cores | |
| [Fewer test systems](fewer-test-systems.md) | One checker in Python, with a short run that no clock can fail. Reproductions by subject, with the new home of each | |
| [Format version 12](format-version-12.md) | Old logs are replayed and continued, and old programs are refused | |
| [Is the growth dead code?](dead-code.md) | No: a search found under a hundred lines. The entry also covers the quick tier of tests | |
| [Fuzzing](fuzzing.md) | One set of targets serves both the tests and libFuzzer | `0abbeeb` |
| [Following the manual](following-the-manual.md) | A model that did not know the project typed the manual's commands. Its stumbles, and what each changed | |

## Checks of the promises

| Subject | Decision | Commit |
|---|---|---|
| [The checks of 0.2.0 and 0.2.1](promise-checks.md) | Record what clients send and get back while workers fail, and check that against each promise | |
| [Changes, passes and direct output](promise-check-changes.md) | The same check, on the statements that 0.3.0 adds | |
| [The check of 0.3.0](promise-check-release.md) | The same check on S3, Iceberg, the gateway, Spark, partitions and the upgrade. Chained random SQL found the most | |
| [The check of format 14](promise-check-format-14.md) | The same check on request ids, the upgrade and the compact shuffle. Reading found two published exports that were called failed | |
| [The check of what 0.4.0 adds](promise-check-0.4.md) | The same check, and the compact shuffle, the spill store, grants, VACUUM and the Spark dialect. Short statements by hand found the most | |
| [The checks before 0.4.0](release-0.4.md) | Old tables, a rolling upgrade, the last manual's programs, the packages, and clients beside workers of another release | |
| [Optimizations in combination](optimizations-in-combination.md) | Large tables with values that the sample misses, to turn on several data-dependent paths at once. No wrong answer in 989 queries | |
| [Power cuts and partitions on separate machines](power-cuts-and-partitions.md) | No wrong answer and no lost write. A job of long tasks waited for the faults to end | `01bba26e` |
| [Tests that were replaced](replaced-tests.md) | Each one, with the reason and a second reader's verdict | |
| [What the fixes of 0.2.1 cost](cost-of-the-fixes.md) | The rollup's time and memory, before and after | |
| [Format version 11](format-version-11.md) | What those fixes added to the stored formats | |

## Bugs

The notes on single bugs are in [bugs/](bugs/README.md). These decisions each removed a family of the bugs of 0.3.0:

- [How dbt publishes without transactions](dbt-publication.md)
- [Keeping a value's type](keeping-types.md)
- [The outcome of a lake commit, and what it checks](lake-commits.md)
- [Managing lake tables in SQL](own-lake.md)
- [VACUUM](vacuum.md)
- [One outcome for a statement](one-outcome.md)
- [The order of requests](order-of-requests.md)
- [Breaking ties](breaking-ties.md)
- [One outcome for each write](commit-driver.md)
- [One rule for when a member may go](one-rule-for-leaving.md)
- [Typing the parts of a nested column as columns](parts-as-columns.md)
- [One resolver for the names of tables](resolving-tables.md)
- [Continuing attempts under a new leader](resuming-attempts.md)
- [Who reads the shell's terminal](shell-keyboard.md)
- [Resolving columns](resolving-columns.md)
- [Finding a text column's uses in the bound plan](uses-of-text-columns.md)
- [Attempts that start again, and refills](attempts-and-refills.md)
- [One type for each column of a text file](one-type-for-a-column.md)

These record searches and the leads that were followed:

- [What grows with workers, jobs and clients](what-grows-in-a-worker.md)
- [Four outputs that are refused unless the user chooses them](safe-output-defaults.md)
- [Exports of small or sparse days](exports-of-sparse-days.md)
- [The tests that went with the rewriting of plain folders](tests-of-rewrites.md)
- [Leads about input files](leads-about-files.md)
- [The leads about jobs](leads-about-jobs.md)
- [Leads about members, storage and the simulator](leads-members.md)
- [Leads on commits and lake tables](leads-of-commits.md)
- [Suspected wrong answers in names and values](leads-on-values.md)

## Further entries since 0.3.1

- [A one-sided reset, a disk without a size, and a member that replaced itself](bugs/three-faults-of-the-surroundings.md)
- [Data gives way to heartbeats](data-gives-way-to-heartbeats.md)
- [Recomputing beside the waiting readers](extra-slots.md)
- [Each policy for unequal speeds, switched off](policies-switched-off.md)
- [Build times](build-times.md)
- [Combining coarser grouping sets from finer ones](coarser-sets-from-finer.md)
- [The compact shuffle on separate machines](compact-on-separate-machines.md)
- [A long night on separate machines](long-night.md)
- [Waiting for slots, or preempting](waiting-for-slots.md)
- [Waiting for absent members, in place of redoing their work](waiting-for-the-absent.md)
- [Connecting after an election](connecting-after-an-election.md)
- [Rows were sent twice because a worker had been slow in an earlier job](bugs/remembered-pace-moved-a-part.md)
- [The check of bound requests, catalogs and the Spark dialect](promise-check-lakes-and-dialect.md)
- [Comparing decimals that together need over 38 digits](comparing-wide-decimals.md)
- [Confirming Parquet statistics before they prune](confirming-statistics.md)
- [dbt's unknown settings, and the macros of dbt_utils](dbt-settings-and-packages.md)
- [Which workers may use any path by default](default-paths-of-a-worker.md)
- [Writing partials by their form](forms-of-partials.md)
- [Packed keys, narrow counts and bitmaps in the distinct stage](packed-keys-and-narrow-counts.md)
- [Each argument of a single row travels once](single-rows.md)
- [Strings without a pattern, as words](strings-as-words.md)
- [Nine shapes beside 0.3.1](timings-of-nine-shapes.md)
- [Why the link is idle on the rented night](idle-links.md)
- [Times and counts through Arrow's JDBC driver](jdbc-times-and-counts.md)
- [Large requests to S3](large-requests-to-s3.md)
- [Merging neighbouring rows at the map](merging-neighbours.md)
- [Names, addresses and temporary keys](names-and-keys.md)
- [Planning 800,000 objects](planning-800000-objects.md)
- [Printing CSV and JSON](printing-rows.md)
- [Fetching, many partitions, JSON and MERGE](ways-in-and-out.md)
- [Decoding scattered NULLs, short runs and deltas](decoding-nulls-and-deltas.md)
- [The fixed cost of a query, and four rewrites](quick-queries.md)
- [Buckets that leave the group stage room, and bounded estimates](room-for-the-group-stage.md)
- [A slow link to S3](slow-links-to-s3.md)
- [Three benchmarks that compare two binaries](three-benchmarks.md)
- [Listings are sorted, and checked against their prefix](untrusted-listings.md)
- [Values that were rounded or guessed](values-that-were-guessed.md)
- [The check of format 14](promise-check-format-14.md)
- [The new build beside 0.3.1, on one machine](timings-against-0.3.1.md)
- [Version 0.4.0 on one machine](timings-of-0.4.md)

## Entries since 0.4.0

These supersede the earlier entries on late retries, outcomes, VACUUM and listing in ranges where they differ.

- [Results that the manual admitted might be wrong](admitted-meanings.md)
- [The history checker on lakes and shuffles](checking-lakes-and-shuffles.md)
- [How dbt writes a table that keeps its rows](dbt-increments.md)
- [The health of a spill store](health-of-a-spill-store.md)
- [Stalls that stay](stalls-that-stay.md)
- [What the manual admits about lake tables](lake-limits.md)
- [Late deliveries as a compare-and-swap](late-deliveries.md)
- [Three losses and holes that no safe default removes](limits-of-the-design.md)
- [The manual against the product](manual-against-the-product.md)
- [One publisher for plain folders](one-publisher.md)
- [One record for each request id](one-record.md)
- [A name is resolved once](one-resolution.md)
- [Proving that the ranges of a listing join](proving-a-listing.md)
- [Room for jobs and saves beside repair](room-for-repair.md)
- [One ledger of disk space](ledger-of-disk-space.md)
- [The Spark dialect accepts a list, and reads by Spark's rules](sparks-rules.md)
- [What storing may do to a value](storing-values.md)
- [VACUUM deletes only by proof](vacuum-by-proof.md)
- [The time before the first task](before-the-first-task.md)
- [What the one publisher and the request records cost small writes](cost-of-writes.md)
- [Speed beside 0.4.0, on one machine](speed-beside-0.4.0.md)
