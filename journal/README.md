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
| [The reduce-side merge](reduce-side-merge.md) | Each worker fetches its part in waves during the map stage, and reduces it from its own disk | `28959b0` |
| [Smaller parts for slower workers](unequal-parts.md) | Size the parts of a reduce-side merge by each owner's speed, and steal no work afterwards | `498cda3` |
| [The first run format](run-format.md) | Rows were bit-packed in hash buckets. **Superseded** by [row-format.md](row-format.md) | `5b20dbf` |
| [Compressing packed rows](compression.md) | Each block was sorted and its common keys were coded. **Superseded** by [row-format.md](row-format.md) | `3300562` |
| [Width classes and ranks](width-classes.md) | Two bits chose the width of each number. **Superseded** by [row-format.md](row-format.md) | `eaf25c0` |
| [Prefetching during the map stage](prefetching.md) | **Removed.** It lost every comparison on separate machines | `4052cca` |
| [Counting distinct values while the map runs](counting-in-waves.md) | A wave is an early attempt at a reduce task, and leaves a checkpoint that is only a cache. It gains 8% where the disk is the limit, loses on 47 machines, and is off by default | `16f53130` |
| [A shuffle larger than the disks](passes.md) | The leader frees reduced runs, and then has the producers keep some hash ranges in each pass | `2928b726` |

## Aggregation

| Subject | Decision | Commit |
|---|---|---|
| [One representation for every record](records-as-lanes.md) | Records are column vectors (then called lanes) of 64-bit words, and a vector of zeros takes no space. **Partly superseded** by [updating-groups.md](updating-groups.md) and [row-bytes.md](row-bytes.md) | `a53e599` |
| [Counting and updating groups](updating-groups.md) | Keep vectors of sums and maxima in an exact hash table. Sorting and stamps were prototyped and dropped. **Partly superseded** by [counting-by-rank.md](counting-by-rank.md) | `4d219b2` |
| [Counting rows by the ranks of their keys](counting-by-rank.md) | A common key stays a rank for the whole job, and a group is found by position. What the realistic scans cost, and why | |
| [What is left in a clean night](clean-night-time-line.md) | A time line against the roofline. No remaining lead is worth over 8%, and the target is missed | |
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
| [The session's time zone](time-zones.md) | Put the zone into the type of each instant | |
| [INSERT INTO](inserting-rows.md) | Add the files to the table's current version, and check the save's mode at its commit | |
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
| [Reading less for short queries](reading-less.md) | Bound a sort by the sample, take extremes from statistics, index footers, and size splits by their columns | |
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
| [Paths in a Delta log](bug-vacuum-deleted-escaped-paths.md) | Escape exactly what Java does, or Spark's VACUUM deletes the file | |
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
| [Scheduling the nightly job](scheduling-the-night.md) | Workers form a grid, and idle ones help the columns that lost a member. Its budget of connections was **removed** | `9da6735` |
| [Splitting a task during the job](splitting-tasks.md) | Many workers repartition and reduce a task that is too large, or that would leave most slots idle | `c4758dc` |
| [Letting readers keep their progress](redirecting-readers.md) | Redirect them to the recomputed runs, and preempt them while they wait. **Partly superseded** by [worker-states.md](worker-states.md) | `55cfb5b` |
| [Recovering before a death is certain](suspicion.md) | Recompute after 1 s of silence, and take the runs back if the worker returns | `08c4e78` |
| [The cost of losing the leader](losing-the-leader.md) | Elect after 1 s while jobs are open, wait for no dead worker, and keep the result's files | |
| [A new leader of 800 workers went over its cap, and mapped again](leader-memory-on-800.md) | Count adopted runs as part of the space. Reports take four times their reservation, which is open | |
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
| [One rule for excluding a worker](one-rule-for-blame.md) | One list of incidents, and a limit above twice the median in each role | |
| [Placing work by speed and free disk](placing-by-speed.md) | A weak link holds fewer runs, and work leaves a weak owner. Letting it leave any owner gained nothing | |
| [Retrying a link](retrying-links.md) | One timeout excludes nobody, and the excluded workers are a vertex cover of the links that keep failing | |

## The leader

| Subject | Decision | Commit |
|---|---|---|
| [How the leader and its workers communicate](sessions.md) | Each direction is one channel of numbered messages | `8d7be58` |
| [The leader at a thousand workers](a-thousand-workers.md) | Keep log entries small, and lengthen timeouts while the leader is behind | `bc223c1` |
| [Elastic workers](elastic-workers.md) | They have only a session, under an id that is a hash of their address | |
| [What grew with the square of the fleet](four-thousand-workers.md) | Workers ask about peers instead of being told, and the leader takes heartbeats in batches | |
| [Long lists of files](long-lists.md) | Pack them, and send them in paced chunks. **Partly superseded** by [a-million-files.md](a-million-files.md) | `8412629` |
| [Never running a job twice](running-once.md) | Remember a fixed number of request ids, and refuse what may have been forgotten | `8d7be58` |
| [A request id that is reused for another request](reused-request-ids.md) | Keep digests of the request, and not of the plan | `d1022ef` |
| [What SIGTERM should do](stopping.md) | Keep serving until no job needs the worker, within a grace period | `4bf19e2` |

## Consensus and storage

| Subject | Decision | Commit |
|---|---|---|
| [The replicated log](consensus.md) | Every worker votes, and elections stay cheap at 1,000 workers | `e358610` |
| [Restarting from a disk that may be old](old-disks.md) | Compare logs with the other workers before voting | `e358610` |
| [A restart while only a bare majority is up](restart-marker.md) | A marker in tmpfs shows that the log is current, and recovery epochs catch a copy that ran elsewhere | `3e885dd` |
| [A damaged or missing log](damaged-logs.md) | A watermark distinguishes corruption from a torn write, and files are quarantined | `235ddfd` |
| [Recovering from the loss of a majority](lost-majority.md) | A save is confirmed only once its log entry is in two failure domains, so an export can find it | `5b056f4` |
| [Rolling upgrades](upgrades.md) | The writer picks a version that its readers know, and a job runs on one build only | |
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
| [The spot night as one command](spot-night.md) | Every machine derives the same events from a seed. Traces of its nights show what notice and a slow worker cost | |
| [Views, macros, schemas and temporary tables](names.md) | Each is text or an ordinary table, so nothing has a second way to run | |
| [Losses on 47 and on 200 machines](losses-on-47-machines.md) | The gains of one machine mostly did not carry over. Waves lose, and on 800 workers the leader passed its cap | |
| [Version 0.2.0 on one machine](release-benchmark.md) | Every run against 0.1.0, the baseline and DuckDB. Two targets were met, and four were missed | `7149c409` |
| [Earlier benchmark results](earlier-benchmarks.md) | The published runs from before the present row format. **Superseded** by [docs/benchmarks.md](../docs/benchmarks.md) | `74383c9` |
| [Realistic wide workloads](wide-workloads.md) | Add seven queries over 40 columns that Spark writes, and two more engines | `0ce3dde` |
| [The sample data generator](generator-extension.md) | Run it as an extension of the executor, and not as a variant of the plan | |
| [A reference answer for billions of rows](reference-answer.md) | Compute it from the seed, without reading any file | `1a1baeb` |
| [The simulator](simulator.md) | Run the real control code on virtual time | `aa590fe` |
| [Checking the promises from outside](audit.md) | Inject real faults, and check a history in which every write is unique | `dc27a19` |
| [Long runs of the audit](audit-runs.md) | The seeds, faults and results of each run | |
| [Running the tests side by side](parallel-tests.md) | One pool for all languages, with spare, shared and own cores | |
| [Format version 12](format-version-12.md) | Old logs are replayed and continued, and old programs are refused | |
| [Is the growth dead code?](dead-code.md) | No: a search found under a hundred lines. The entry also covers the quick tier of tests | |
| [Fuzzing](fuzzing.md) | One set of targets serves both the tests and libFuzzer | `0abbeeb` |

## Bugs, each with its test

- By the tool that found them: [the differential test](bugs-answers.md), [the simulators](bugs-simulator.md) and
  [the audit](bugs-audit.md).
- By area: [reading input](bugs-input.md), [the scheduler](bugs-schedule.md), [the control plane](bugs-control.md),
  [the worker, the network and storage](bugs-worker.md), [security](bugs-security.md) and
  [the terminal](bugs-terminal.md).

## The bugs of 0.2.0

Each has its own entry, with the cost of its fix. Numbers up to 137 are those of the audit of `bdc434ae`. A bug with a higher number, or with none, was found while the fixes were checked, and some numbers are unused.
See also [format version 11](format-version-11.md), [the checks of the promises](promise-checks.md), [that of changes, passes and direct output](promise-check-changes.md), [the tests that were replaced](replaced-tests.md) and [what the fixes cost](cost-of-the-fixes.md).

| Bug | What was wrong |
|---|---|
| 1 | [Replacing a table with rows computed from it erased the inserts that were confirmed meanwhile](bug-replacing-a-table-erased-inserts.md) |
| 2 | [With the plug-in, a Spark job that overwrote its own input deleted it first](bug-spark-overwrite.md) |
| 3 | [An old disk voted at once if the other workers' disks had been replaced since](bug-old-disk-among-replaced-workers.md) |
| 4 | [Replicas that came to share a failure domain were never moved apart](bug-replicas-in-one-failure-domain.md) |
| 5 | [A late retry put old partitions back over newer ones](bug-late-retry-replaces-newer-partitions.md) |
| 240 | [A late retry replaced newer rows of a Delta table that had been deleted and made again](bug-late-retry-into-a-deleted-delta-table.md) |
| 236 | [A late retry replaced newer rows in S3 after a Delta log had been deleted](bug-late-retry-into-a-deleted-delta-log-in-s3.md) |
| 6 | [`--replace-partitions` deleted live files of Delta, Hudi and Structured Streaming tables](bug-replacing-partitions-of-a-table-format.md) |
| 7 | [The client deleted the data files of a Delta commit that was stored](bug-delta-files-deleted-after-commit.md) |
| 8 | [A closed pipe gave exit code 0 although the work was not done](bug-closed-pipe.md) |
| 9 | [A reused request id gave exit code 0 and wrote nothing](bug-reused-request-id-skips-a-write.md) |
| 10 | [One INSERT made a table with an all-NULL column unreadable](bug-insert-into-a-column-of-nulls.md) |
| 11 | [Inserts could make a table too long to open](bug-table-too-long-to-open.md) |
| 12 | [A saved duration came back as a BIGINT of microseconds](bug-saved-durations.md) |
| 13 | [`min` in the client gave the first value, and not the least](bug-min-in-the-client.md) |
| 14 | [The ORDER BY of a CTE or a subquery was dropped under an outer LIMIT](bug-order-of-a-subquery.md) |
| 15 | [A filter on a float that was cast to DECIMAL pruned rows that matched](bug-pruning-through-a-cast-to-decimal.md) |
| 16 | [The plug-in took UNPIVOT and sliding windows for grouping sets](bug-spark-unpivot.md) |
| 17 | [An Iceberg partition column whose name Avro does not allow was NULL](bug-iceberg-partition-names.md) |
| 18 | [The plug-in read an Iceberg column as NULL if its name had a space, a hyphen or a leading digit](bug-spark-iceberg-column-names.md) |
| 19 | [One file that held a Hive partition column made it NULL in all the others](bug-partition-column-in-some-files.md) |
| 20 | [`--replace-partitions` doubled a partition whose folder spelled its value in another way](bug-partition-spelled-differently.md) |
| 21 | [An unfinished partitioned export in S3 was read as a table](bug-unfinished-export-read.md) |
| 22 | [A decimal parameter in Flight SQL rounded the column that it met](bug-decimal-parameter.md) |
| 23 | [A moving sum, average or deviation of floats depended on rows outside its frame](bug-moving-aggregates-of-floats.md) |
| 24 | [`ORDER BY day RANGE 7 PRECEDING` covered seven months](bug-offsets-of-range-frames.md) |
| 25 | [Arguments and clauses of function calls were silently ignored](bug-ignored-parts-of-calls.md) |
| 26 | [A job's result gained the rows that were later inserted into its table](bug-result-gains-inserted-rows.md) |
| 28 | [One worker that kept restarting stalled a job until its time bound](bug-restarting-worker-stalls-jobs.md) |
| 29 | [Concurrent readers of a healthy cluster failed with "no replica could be read"](bug-readers-fail-at-the-connection-limit.md) |
| 30 | [A cluster whose saves filled its disks stopped, and could not drop a table](bug-saves-fill-the-disks.md) |
| 31 | [A query that named a table many times took every worker over its cap](bug-table-named-many-times.md) |
| 32 | [A malformed plan of 81 bytes took each leader over its cap](bug-plan-with-many-parts.md) |
| 33 | [A job older than an hour failed at a new leader that had none of its output](bug-old-job-failed-at-a-new-leader.md) |
| 34, 144 | [A leader behind a bad link declared healthy workers dead until the job failed](bug-leader-behind-a-bad-link.md), of which 144 is partly open |
| 35 | [Founders with empty disks founded a second cluster, or waited for ever](bug-second-cluster.md), which [`cluster init`](cluster-init.md) ended |
| 36 | [A backup from when the cluster had one worker led a cluster of its own](bug-copy-of-a-sole-member-led-alone.md), which [fixed sizes](three-members.md) ended |
| 37 | [Two builds with one version number shared a job, which gave a wrong answer](bug-builds-of-one-release-mixed.md) |
| 38 | [The retry of a job that had replaced one of its inputs was refused, with advice to run it again](bug-retry-of-an-incremental-rollup-refused.md) |
| 39 | [A replica that the file system reported as corrupt still counted](bug-unreadable-replica-still-counts.md) |
| 40 | [Replicas with different bad pages were neither read nor repaired](bug-replicas-with-different-bad-pages.md) |
| 41 | [Files that could not be repaired starved the repair of others](bug-repair-starved.md) |
| 42 | [`recover` left out an insert whose commit no log recorded](bug-recover-omits-an-insert.md) |
| 43 | [Two jobs of one statement could disagree about a table that was empty](bug-empty-table-in-two-jobs.md) |
| 44 | [A request id that was reused after an insert into its input gave the old answer](bug-request-id-ignored-inserts.md) |
| 46 | [Delta settings that were spelled `True` or `Name` were ignored](bug-delta-settings-in-another-case.md) |
| 47 | [An export to S3 deleted a finished export below it](bug-export-deletes-export-below-it.md) |
| 48 | [`--save` with `--output` could export another statement's rows](bug-save-exports-other-rows.md) |
| 49 | [A reader that paused missed a partition that was being replaced](bug-paused-reader-misses-a-partition.md) |
| 50 | [One client's clean-up made a client on another machine publish part of its result](bug-clean-up-on-another-machine.md) |
| 51 | [The export of `examples/nightly.sh` could be lost in a power cut after exit code 0](bug-nightly-export-not-synced.md) |
| 52 | [The example pipeline kept the totals of a day whose scans had all been withdrawn](bug-pipeline-empty-day.md) |
| 53 | [A bit that flipped in a staged export was published, and nothing could notice](bug-exported-pages-without-checksums.md) |
| 54 | [A slow attempt doubled the rows of a finished folder in S3](bug-slow-attempt-doubles-rows.md) |
| 55 | [A store that ignored conditional writes lost Delta commits silently](bug-store-without-conditional-writes.md) |
| 56 | [Adding days to an instant failed or was an hour off when the clocks change](bug-days-added-to-an-instant.md) |
| 57 | [Correlated aggregates mishandled HAVING, ANY and ALL](bug-conditions-on-correlated-aggregates.md) |
| 58 | [INSERT did not cast as CAST does, and stored other values](bug-casts-of-an-insert.md) |
| 59 | [A percentile in the client was cut to six digits](bug-percentiles-in-the-client.md) |
| 60 | [`DROP TEMPORARY TABLE t` dropped the saved table](bug-drop-temporary-table.md) |
| 61 | [`events` and `EVENTS` in one statement could be two versions of the table](bug-spellings-of-a-table.md) |
| 62 | [Two uses of a CTE with LIMIT saw different rows](bug-ties-under-the-limit-of-a-cte.md) |
| 63 | [Some expressions differed between the workers and the client](bug-types-on-the-workers-and-in-the-client.md) |
| 64 | [`INTERVAL 30 MINS` was 30 seconds, `1_000` was 1, and other text was misread](bug-misread-text.md) |
| 65 | [An alias captured an outer column, and INTERSECT kept the left side's type](bug-outer-columns-and-set-operations.md) |
| 66 | [A Delta log that lacked its first commits was replayed anyway](bug-truncated-delta-log.md) |
| 67 | [An Iceberg folder with two histories was read at the old one](bug-iceberg-folder-with-two-histories.md) |
| 68 | [A table that had moved from Delta to Iceberg was still read as Delta](bug-folder-of-both-table-formats.md) |
| 69 | [A UUID column never equalled its text](bug-uuid-compared-with-text.md) |
| 70 | [Equality deletes were missed after a partition column was widened](bug-equality-deletes-after-widening.md) |
| 71 | [Equality deletes were missed in imported files](bug-equality-deletes-in-imported-files.md) |
| 72 | [An Iceberg branch was read with an old schema](bug-schema-of-an-iceberg-branch.md) |
| 73 | [The data folder of a large Iceberg table in S3 was read as plain files](bug-large-iceberg-table-in-s3.md) |
| 74 | [A Parquet file of another table was counted among many files](bug-unrelated-parquet-file.md) |
| 75 | [One pair of names that differed in case made other columns NULL](bug-one-pair-of-spellings.md) |
| 76 | [Delta's column mapping made a column NULL in files that spelled it in another case](bug-delta-physical-names-in-any-case.md) |
| 77 | [An imported Iceberg partition column of floats was NULL](bug-imported-partition-of-floats.md) |
| 78 | [A struct's field was NULL where another file had no struct](bug-field-of-a-conflicting-struct.md) |
| 79 | [The CSV escape removed other backslashes too](bug-csv-escape-before-other-characters.md) |
| 80 | [An Iceberg manifest that was cut short was taken as whole](bug-truncated-iceberg-manifest.md) |
| 81 | [An S3 key with brackets read another object](bug-s3-key-with-brackets.md) |
| 82 | [An S3 listing that ended early was taken as whole](bug-s3-listing-that-ends-early.md) |
| 83 | [A Delta timestamp partition with no offset was shifted by the time zone](bug-delta-partition-time-without-offset.md) |
| 84 | [With the plug-in, a subquery could see another Delta version than its query](bug-spark-delta-subquery.md) |
| 85 | [The plug-in dropped a `repartition` or `coalesce` that Spark keeps above an aggregation](bug-spark-partitioning.md) |
| 86 | [`to_pandas()` rounded BIGINTs in a column that had a NULL](bug-pandas-integers.md) |
| 87 | [Python returned part of a failed query as a success if SIGCHLD was ignored](bug-python-lost-exit-code.md) |
| 88 | [The fallback to Spark read a newer Iceberg snapshot than its query](bug-spark-fallback-snapshot.md) |
| 89 | [Flight SQL cut a parameter in nanoseconds to microseconds](bug-nanosecond-parameter.md) |
| 90 | [`inputFiles()` was empty after an aggregation that was pushed down](bug-spark-input-files.md) |
| 91 | [The plug-in let two keys of a CUBE become one](bug-spark-equal-keys.md) |
| 92 | [The plug-in's values differed from Spark's where a given schema contradicted a file](bug-spark-contradicting-schema.md) |
| 93 | [One statement or parameter could end the gateway](bug-parameters-ended-the-gateway.md) |
| 94 | [An Iceberg catalog's secrets appeared in errors](bug-catalog-secrets-in-errors.md) |
| 95 | [An S3 session token appeared in errors and reports](bug-session-token-in-errors.md) |
| 96 | [A job could read a worker's key through its real path](bug-keys-behind-links.md) |
| 97 | [Small requests could take the gateway to gigabytes](bug-requests-inflated-the-gateway.md) |
| 98 | [The gateway read a table's metadata outside its allowed paths](bug-metadata-outside-allowed-paths.md) |
| 99 | [Private rows were left open to other users of the client's machine](bug-rows-open-to-other-users.md) |
| 100 | [A change of one worker's release or memory voided the restart markers](bug-new-details-voided-restart-markers.md) |
| 102 | [Workers could not start while an allowed mount hung, and never saw one that came late](bug-allowed-paths-were-resolved-at-start.md) |
| 101 | [With a request id, planning waited for ever on a hung mount](bug-request-id-on-a-hung-mount.md) |
| 104 | [A query from Python hung if standard input was closed](bug-python-closed-standard-input.md) |
| 107, 147 | [Many lasting broken links were found one timeout at a time](bug-many-broken-links.md) |
| 106 | [A worker whose disk hung ignored SIGTERM](bug-hung-disk-ignored-sigterm.md), which is partly open |
| 105 | [One worker whose mount hung held up each export for 300 s](bug-hung-worker-holds-up-an-export.md) |
| 109 | [As many table files as are allowed took a worker of 64 MiB to 78](bug-start-with-many-replicas-exceeded-the-cap.md) |
| 110 | [A job of very many tasks took a worker over its cap](bug-many-finished-tasks.md) |
| 112 | [Jobs were refused for a full queue](bug-full-queue.md) |
| 143 | [Clients that had given up kept an empty queue full](bug-full-queue.md) |
| 113 | [A wrong estimate of disk space refused a job that fits](bug-refused-for-a-wrong-estimate.md) |
| 114 | [One worker with more cores failed jobs that the others could run](bug-worker-with-more-cores.md) |
| 111 | [The code that only the worker runs was not counted, and took it over its cap](bug-unshared-code-exceeded-the-cap.md) |
|  | [The audit took its own memory for a worker's](bug-audit-measured-itself.md) |
|  | [A test of the plug-in could take another thread for a worker that had ended](bug-reused-process-id-in-a-test.md) |
| 111 | [The smallest worker had no margin for its code, and its test added up two moments](bug-no-margin-for-code.md) |
| 221 | [A flood beside a wide query took a small worker over its cap](bug-flood-beside-a-wide-query.md) |
| 246 | [A full catalog beside a wide query took a small worker over its cap](bug-full-catalog-beside-a-wide-query.md) |
| 115 | [A join that used a dimension's TIMESTAMPTZ failed outside UTC](bug-instants-of-a-dimension.md) |
| 116 | [The retry of a finished write failed](bug-retry-of-a-finished-write.md) |
| 242 | [Hidden files in an emptied input folder got a retry refused](bug-hidden-files-refused-a-retry.md) |
| 118 | [A job that succeeded alone failed beside large plans](bug-job-fails-beside-large-plans.md) |
| 119, 157 | [A percentile failed if the holders of its first job's result were lost](bug-lost-intermediate-result.md) |
| 120 | [A reader with a lease failed when the replicas moved](bug-reader-fails-when-replicas-move.md) |
| 121 | [Valid Iceberg tables were refused](bug-valid-iceberg-tables-refused.md) |
| 122 | [A broken connection to a Delta log in S3 was not retried, or panicked the planner](bug-broken-connections-to-a-delta-log.md) |
| 123 | [A sort in the client failed with more memory and threads](bug-sort-on-several-threads.md) |
| 124 | [The client's part of a query ignored its container's limit, and was killed](bug-client-in-a-container.md) |
| 125 | [Each result that Python kept held a file descriptor](bug-python-result-descriptors.md) |
| 126 | [Valid statements failed with DataFusion's internal messages](bug-statements-that-datafusion-rejected.md) |
| 127 | [`CREATE TABLE IF NOT EXISTS` failed if another client created the table at the same moment](bug-concurrent-create-if-not-exists.md) |
| 128 | [A wide pivot of mostly zero columns ran out of memory](bug-wide-pivot-of-zeros.md) |
| 129 | [Hundreds of percentiles were accepted, and ran out of memory](bug-many-percentiles.md) |
| 130 | [ORDER BY failed on keys that GROUP BY accepts](bug-order-by-long-keys.md) |
| 131 | [The planner's own dictionaries got a job refused](bug-dictionaries-made-a-plan-too-large.md) |
| 132 | [Large rows that came together made a Flight message that clients refused](bug-flight-large-rows.md) |
| 133 | [AND, CASE and FILTER did not guard across joins, subqueries and windows](bug-guards-across-joins.md) |
| 134 | [`recover` exited with 1 long after a damaged log had healed](bug-recover-after-a-healed-log.md) |
| 135, 141 | [A death took over 5 s to be declared across a change of leader](bug-silence-forgotten-with-the-leader.md) |
| 137 | [A bare majority stops after one machine reboots](bug-bare-majority-reboot.md), which is open |
| 169 | [A worker died of SIGXFSZ at its limit on the size of a file](bug-file-size-limit.md) |
| 170 | [A worker panicked at its limit on processes](bug-process-limit.md) |
| 171 | [A sort of wide rows took a worker over its cap](bug-fetch-buffers-outlived-the-fetch.md) |
| 159 | [An empty lake table hid that a request id was reused for other input](bug-empty-table-hides-a-reused-request-id.md) |
| 160 | [Outside UTC, replacing a Delta partition whose time had no offset doubled it](bug-delta-partition-of-an-unknown-zone-doubled.md) |
| 173 | [A busy gateway held more memory than documented](bug-gateway-kept-freed-memory.md) |
| 220 | [A passing read error kept a file from being copied, and a drain then lost it](bug-passing-error-lost-a-table.md) |
| 222, 223 | [A drain during a read error took the last replica away](bug-drain-during-a-read-error.md) |
| 224 | [`cluster remove` took the last intact replica away](bug-remove-took-the-last-intact-replica.md) |
| 158 | [Local times were written to a Delta table as if they were in UTC](bug-delta-local-times-as-utc.md) |
| 241 | [`job wait` took the local times of an old client's job to be in UTC](bug-job-of-an-old-client-taken-for-utc.md) |
| 139 | [A timestamp in the name of an exported partition had no offset](bug-partition-time-without-offset.md) |
| 163 | [A guarded condition no longer shrank a dimension](bug-guards-kept-a-dimension-large.md) |
| 164 | [A guarded equality was no longer a join's key](bug-guards-made-a-join-quadratic.md) |
| 200 | [The check of a join's key left no room for its dimension](bug-key-checks-filled-the-memory.md) |
| 204 | [`lag` by an offset of NULL gave the current row](bug-lag-by-null.md) |
| 208 | [A month beside a day in a CASE was 30 days](bug-month-among-alternatives.md) |
| 230 | [Days beside a difference of instants became 24 hours each](bug-days-beside-elapsed-time.md) |
|  | [Computed days became 24 hours each in a sum with months](bug-days-summed-with-months.md) |
| 161 | [Some subqueries that Spark answers were refused](bug-subqueries-without-a-join.md) |
| 162 | [Some guards do not protect a join's key or a subquery](bug-guards-of-a-sole-key.md) |
| 250 | [A condition that was NULL did not guard the next one](bug-null-guarded-nothing.md) |
| 252 | [The client computed the select list before WHERE](bug-select-list-before-where.md) |
|  | [A cluster waited for ever after a reboot in which a few workers changed addresses](bug-moved-worker-could-not-recover.md) |
| 27, 45 | [A command exited with 1 or 2 after it had published](bug-exit-code-after-publishing.md) |
|  | [A leader that had just been upgraded could declare itself dead](bug-upgraded-leader-declares-itself-dead.md) |
| 347 | [A worker that returned with less memory could fail a running job](bug-leader-applied-a-record-last.md) |
| 363 | [A running job kept the old failure domain of a worker](bug-job-kept-a-failure-domain.md) |
| 364 | [A test expected a short job to exclude workers that had not tried a task](bug-test-expected-an-exclusion-too-soon.md) |
| 140 | [A slow export to S3 took another job's folder for its own](bug-slow-export-to-a-removed-folder.md), since [closed](replacing-partitions.md) |
|  | [The workers' umask made an export unreadable](bug-export-hidden-by-umask.md) |
|  | [The lengths of a Delta table's strings were not enforced](bug-delta-string-lengths.md) |
| 155 | [A Delta table whose path had a percent escape could not be read](bug-delta-path-with-an-escape.md) |
| 284 | [Rewriting a Delta table from itself erased commits that were made meanwhile](bug-delta-rewrite-erased-appends.md) |
| 285 | [Rewriting a partition from itself deleted files that were added meanwhile](bug-folder-rewrite-erased-new-files.md) |
| 286 | [A double gained digits in a Delta table's DECIMAL column](bug-delta-decimal-from-a-double.md) |
| 287 | [A saved table gained a column from the name of the temporary folder](bug-column-from-the-temporary-folder.md) |
| 288 | [A partition in the year 10000 made a Delta table unreadable](bug-delta-partition-of-a-remote-year.md) |
| 289 | [The files of a table that came from structs disagreed after an insert](bug-exported-table-of-structs.md) |
| 290 | [The refusal to change an external table showed its catalog's password](bug-password-in-a-refused-change.md) |
| 243 | [Rewriting a partition from itself deleted a file that was added during the swaps](bug-file-added-during-the-swaps.md) |
| 291 | [`job wait` erased commits to a table that its job had read](bug-job-wait-erased-commits.md) |
| 294 | [A reused request id missed a change of the types in a list of files](bug-reused-id-with-other-declared-types.md) |
| 238 | [A reused request id missed a change of a lake table's columns](bug-reused-id-after-a-schema-change.md) |
| 295 | [A script that ended in `SET TIME ZONE` ignored `--output` and `--save`](bug-script-that-ends-in-set.md) |
| 296 | [`EXPLAIN (ANALYZE)` ran nothing](bug-explain-options-in-parentheses.md) |
| 292 | [Rewriting a Delta table from itself erased a new table in its place](bug-delta-rewrite-of-a-replaced-table.md) |
| 293 | [Rewriting a folder from itself erased another that had been moved to its place](bug-folder-rewrite-after-a-move.md) |
| 298 | [A rewrite that lost a race for its version was reported as in doubt](bug-refused-rewrite-was-in-doubt.md) |
| 299 | [`job wait` made the export that had been refused as outdated](bug-job-wait-after-a-refused-rewrite.md) |
| 244 | [A script erased commits to an output that an earlier statement had read](bug-script-erased-commits.md) |
| 245 | [A rewrite of a plain folder can undo what another program does just before the swap](bug-late-writer-of-a-plain-folder.md), since [closed](replacing-partitions.md) |
| 340 | [`job wait` did not recognize its input behind a link](bug-job-wait-behind-a-link.md) |
| 341 | [A file that was written just before a swap was lost after a kill, or counted twice](bug-late-file-of-a-killed-rewrite.md) |
| 342 | [The retry of a half-done rewrite was refused](bug-retry-of-a-half-done-rewrite.md), since [closed](replacing-partitions.md) |
| 369 | [The rest of a half-done rewrite could erase a newer file](bug-retry-after-a-link-to-a-swapped-file.md) |
| 370 | [A retry exited with 1 although its request had written the output](bug-exit-code-1-beside-a-written-output.md) |
| 371 | [The rest of a half-done rewrite could erase a folder that had been moved in](bug-retry-after-a-folder-was-moved-in.md) |
| 372 | [The retry of a rewrite skipped partitions whose files kept their names](bug-swap-of-an-equal-result.md) |
| 373 | [A retry that could not finish a half-done rewrite invited a new request id](bug-failed-retry-of-a-half-done-rewrite.md) |
| 374 | [The late file of a killed rewrite was deleted after a copy or a move](bug-late-file-after-a-move.md) |
| 375 | [Undoing a swap erased a file that another program had added](bug-undone-swap-erased-a-file.md) |
| 376 | [Only the same user removed the folder of a killed rewrite](bug-staging-folder-of-another-user.md) |
| 377 | [A killed rewrite's folder stays while it has the only copy of some rows](bug-staging-folder-that-is-still-needed.md), since [closed](replacing-partitions.md) |
| 490 | [A rewrite brought back a partition that had been removed](bug-rewrite-of-a-removed-partition.md) |
| 491 | [The retry of a rewrite copied whatever stood in the staging folder](bug-retry-copied-a-planted-file.md) |
| 492 | [The clean-up of staging folders followed a link](bug-clean-up-followed-a-link.md) |
| 493 | [A slow clean-up removed the only copy of a half-done rewrite](bug-clean-up-of-a-folder-listed-too-early.md) |
| 494 | [The staged files of a half rewritten folder were removed while it was moved aside](bug-staged-files-of-a-moved-folder.md) |
| 495 | [An overlapping attempt exited with 2 beside a half-done rewrite](bug-exit-code-2-beside-a-half-done-rewrite.md) |
| 496 | [A link could still lead the clean-up into another folder](bug-clean-up-raced-by-a-link.md) |
| 497 | [A folder whose swaps had been undone passed for half rewritten](bug-kill-after-an-undone-rewrite.md) |
| 498 | [A rewrite brought back the partitions of a folder that had been left empty](bug-rewrite-of-an-emptied-folder.md) |
| 499 | [A staging folder that was moved during a clean-up lost the only copy of some rows](bug-staging-folder-moved-during-the-clean-up.md) |
| 515 | [Replacing a partition deleted what was mounted in it](bug-mount-point-in-a-partition.md) |
| 516 | [An undone rewrite passed for half done if its staged output could not be renamed](bug-failed-rename-after-an-undone-rewrite.md) |
| 517 | [A staging folder with deeply nested folders was never removed](bug-deeply-nested-staging-folder.md) |
| 518 | [A rewrite brought back a folder that had been removed or moved](bug-rewrite-of-a-removed-folder.md) |
| 519 | [A linked partition was refused for a mount point in its target](bug-mount-point-behind-a-linked-partition.md) |
| 520 | [What was mounted in a partition just before its swap was deleted](bug-mount-just-before-a-swap.md) |
| 521 | [A partition with a mounted file is replaced, and its staging folder stays](bug-mounted-file-in-a-partition.md), since [closed](replacing-partitions.md) |
| 522 | [An output that cannot be renamed over fails only after the job](bug-output-that-cannot-be-renamed-over.md), since [closed](replacing-partitions.md) |
|  | [`table get` appended to a Delta table](bug-table-get-appended.md) |
|  | [A Delta commit in doubt was called safe to repeat without a request id](bug-unsafe-advice-to-repeat.md) |
|  | [An Iceberg manifest list that was cut short was taken as whole](bug-truncated-iceberg-manifest-list.md) |
|  | [An upload failed if two holders of one file died before its commit](bug-upload-fails-when-holders-die.md) |
|  | [Jobs that each fitted in the leader together took it over its cap](bug-running-jobs-add-up.md) |
|  | [Sums of floats and averages in the client were rounded at each step](bug-rounded-sums-in-the-client.md) |
|  | [The plug-in read a bucket at another store than Spark did](bug-spark-bucket-endpoints.md) |
|  | [The plug-in took whatever files Spark found for a job's whole result](bug-spark-incomplete-result.md) |
|  | [The plug-in wrote unencrypted temporary files for an application that encrypts its own](bug-spark-io-encryption.md) |
|  | [The tags and branches of an Iceberg table of format version 1 were not found](bug-references-of-iceberg-version-1.md) |
|  | [A BINARY partition column that `deltalake` wrote was read as the text of its escapes](bug-escaped-bytes-of-a-delta-partition.md) |
| 264 | [A filter on strings missed rows of a table that PyIceberg wrote](bug-long-strings-in-iceberg-bounds.md) |
| 265 | [A filter missed the rows of files that were imported into an Iceberg table](bug-bounds-of-imported-iceberg-files.md) |
| 266 | [A filter on strings missed rows of a Delta table that `deltalake` converted](bug-long-strings-in-delta-bounds.md) |
| 267 | [A filter missed rows at the bounds that older releases of Delta wrote](bug-bounds-of-older-delta-writers.md) |
| 268 | [A glob read files that it should have left out](bug-globs-that-read-too-much.md) |
| 269 | [A Delta commit whose file was empty was skipped](bug-empty-delta-commit.md) |
| 270 | [A folder `år=1` and a column `År` were two columns](bug-folder-and-column-in-another-case.md) |
| 271 | [One ambiguous name made a Delta table unreadable](bug-ambiguous-name-in-a-delta-table.md) |
| 272 | [NULLs in an imported Iceberg file were read as its partition's value](bug-nulls-in-an-imported-partition.md) |
| 273 | [A filter on strings still missed rows of some converted Delta tables](bug-unrecognized-delta-conversions.md) |
| 300 | [A filter on strings missed rows of an imported file that had an Iceberg name](bug-imported-file-with-an-iceberg-name.md) |
| 301 | [NaN and long strings in an imported Iceberg file were read as its partition's value](bug-values-outside-an-imported-partition.md) |
| 302 | [The folders `k=2027-01-1` and `k=2027-01-01` were one group](bug-folder-with-a-short-date.md) |
| 303 | [The option `types` hid the conflicts of other columns](bug-stated-type-hid-other-conflicts.md) |
| 420 | [A folder that a path left through `..` gave its value to a column](bug-folder-left-by-two-dots.md) |
| 421 | [The glob `[^a]` read the file that it was meant to leave out](bug-caret-in-a-glob.md) |
| 422 | [A file named `a.tsv.csv` was taken to be separated by tabs](bug-csv-converted-from-tsv.md) |
| 423 | [A REST catalog could be asked for another table than the one that was named](bug-names-in-a-catalog-url.md) |
| 424 | [A folder whose date was followed by a space was grouped with that date](bug-folder-with-a-date-and-a-space.md) |
| 425 | [A stated DECIMAL with a huge negative exponent was read as zero](bug-stated-decimal-with-a-huge-exponent.md) |
| 426 | [The files of `table get` could have different types for one column](bug-table-get-with-mixed-types.md) |
| 427 | [One value of a Delta `CHAR(n)` column could form two groups](bug-delta-char-padding.md) |
| 428 | [A `CHAR(n)` in Spark's Parquet files was not padded](bug-parquet-char-padding.md) |
| 429 | [A repeated JSON key kept the fields of its earlier copy](bug-repeated-json-key.md) |
| 430 | [A file named like `_k=1.csv` was read with its folder](bug-hidden-file-with-an-equals-sign.md) |
| 431 | [A Delta partition of a year after 9999 could not be read](bug-partition-with-a-remote-year.md) |
| 432 | [The files of `table get` could have both JSON and plain strings](bug-table-get-with-json.md) |
| 433 | [A `CHAR` field of a Delta struct cannot be read once it is renamed](bug-renamed-char-field.md), which is open |
| 166 | [Damaged statistics in a Parquet footer lose rows through pruning](bug-false-parquet-statistics.md), which is partly open |
| 165 | [A file that is replaced by one of the same size and time is not noticed](bug-file-replaced-with-the-same-time.md) |
| 434 | [The alias of a constant was padded beside a `CHAR`](bug-char-beside-an-alias.md) |
|  | [Early dates that Spark 2 wrote were read in the wrong calendar](bug-unmarked-calendar-of-spark-2.md) |
|  | [A wildcard silently left out the columns that only unsampled files or rows have](bug-wildcard-omitted-unsampled-columns.md) |
|  | [A column named "a.b" answered for the field b of the struct a](bug-column-with-a-dot-hid-a-field.md) |
|  | [A refusal spoke of a struct that no file had](bug-message-named-a-missing-struct.md) |
|  | [A late JSON string was read as a number, and a deep key as NULL](bug-late-json-strings-and-deep-keys.md) |
| 167 | [A CSV file with no header could lose its first row](bug-first-row-taken-for-a-header.md), which [the model of inference](inferring-text.md) ends |
|  | [An explicit list counted a file twice if it spelled its path in two ways](bug-file-listed-by-two-paths.md) |
|  | [`EXPLAIN ANALYZE` with `--output` wrote nothing for a statement that ends in the client](bug-explain-analyze-without-output.md) |
|  | [`FROM a, b RIGHT JOIN c` silently differed from Spark](bug-comma-before-an-outer-join.md) |
|  | [`INTERVAL 24 HOURS` was an hour off Spark's value when the clocks change](bug-hours-of-an-interval.md) |
|  | [`bool_and` and `bool_or` failed over a moving frame](bug-boolean-aggregates-over-moving-frames.md) |
| 138 | [`table list` counted replicas that a restored worker had yet to fetch](bug-unfetched-replicas-were-counted.md) |
|  | [`recover` took the files of old inserts for those of unknown jobs](bug-recover-took-old-inserts-for-strays.md) |
| 108 | [A majority whose fsyncs took 5 s had no leader](bug-slow-fsyncs-leave-no-leader.md), which is partly open |
| 117 | [A failed export could not be repeated on a busy cluster](bug-results-dropped-early.md) |
|  | [A cluster could have more tables than it could list](bug-too-many-tables-to-list.md) |
| 103, 142 | [A full catalog stopped queries of the tables that exist](bug-full-catalog.md) |
| 136 | [A cluster whose workers all had new addresses waited for ever](bug-all-workers-moved.md) |
| 145 | [A worker that could not read its log did not say what to do](bug-unreadable-log.md) |
| 146 | [A disk that is lost just as two workers become three stops the cluster](bug-disk-lost-as-two-become-three.md), which [fixed sizes](three-members.md) ended |
|  | [Without TLS, a message that was corrupted on its way was believed](bug-messages-without-checksums.md) |
|  | [`unix_timestamp(t, pattern)` moved an instant by the zone's offset](bug-instants-converted-again.md) |
|  | [`unix_timestamp` read a timestamp without a zone in the session's zone](bug-seconds-of-a-local-time.md) |
|  | [Jobs failed while live workers kept losing their runs](bug-workers-that-keep-losing-runs.md) |
| 149 | [Jobs failed at their time bounds because they shared the slots](bug-shared-slots-and-the-time-bound.md) |
| 150 | [Links that broke one after another left a job with one worker](bug-intermittent-broken-links.md) |
| 151 | [A job with joins can outlast the promised time bound](bug-joins-and-the-time-bound.md) |
| 152 | [A job stalls while the workers restart in turn](bug-workers-that-restart-in-turn.md), which is open |
| 185 | [A long job fails if links time out faster than exclusions end](bug-intermittent-broken-links.md) |
| 174 | [A read skipped a living holder that was shown as down](bug-read-skipped-a-living-holder.md) |
| 231 | [A job fails while the leader alone is cut off from a file's holders](bug-leader-cut-off-from-the-holders.md) |
| 232 | [A worker deleted a surplus replica that was the last intact one](bug-surplus-replica-was-the-last-intact.md) |
| 233 | [A drain trusted an old replica on the move's target](bug-move-trusted-an-old-replica.md) |
| 239 | [A move was reported although its fetch had failed](bug-failed-fetch-was-reported.md) |
| 248 | [Jobs could not read a file whose last replicas were unlisted and had different bad pages](bug-corrupt-unlisted-replicas.md) |
| 249 | [A drained worker can leave with replicas](bug-drained-folder-keeps-replicas.md) |
| 380 | [A drain that moved nothing trusted replicas that no one had read](bug-drain-that-moves-nothing.md) |
| 381 | [A drained worker deleted a replica between its removal and its exit](bug-deletion-after-leaving.md) |
| 382 | [Fetches that keep failing starve the others of their worker](bug-failing-fetches-starve-others.md) |
| 383 | [A job can fail at its time bound while every worker keeps losing runs](bug-every-worker-loses-runs.md) |
| 384 | [A job failed if a drain left one worker while it ran](bug-drain-to-one-worker.md) |
| 385 | [A save kept one replica although a second worker had joined](bug-save-while-a-second-worker-joins.md) |
| 386 | [A query failed if the workers that were left shared one failure domain](bug-query-left-with-one-failure-domain.md) |
| 235 | [A paused client exited with 1 although another had finished its request](bug-paused-client-of-a-finished-request.md) |
| 237 | [Every retry exited with 4 if the output had been written before](bug-unknown-outcome-on-every-retry.md) |
| 234 | [Wide queries after a burst of jobs took a small worker over its cap](bug-wide-queries-after-a-burst.md) |
|  | [A job that ran out of time did not say why](bug-causes-at-the-time-bound.md) |
|  | [A small job waited for a whole task when long jobs had every slot](bug-small-job-behind-long-tasks.md) |
| 153 | [Requests without a token took the gateway to 380 MiB](bug-requests-without-a-token.md) |
| 154 | [A job could read the runs of another worker on its machine](bug-neighbours-runs-were-readable.md) |
|  | [Python called a script retryable after it had changed a table](bug-python-script-after-a-write.md) |
|  | [A staging folder that could not be reached failed a Spark query](bug-spark-unreachable-staging.md) |
|  | [A precision made a TIMESTAMPTZ a local time](bug-precision-of-an-instant.md) |
| 156 | [A timestamp parameter without a zone became an instant](bug-local-time-parameter.md) |
| 190 | [The plug-in listed a table's files earlier than Spark does](bug-spark-moment-of-listing.md) |
| 191 | [`date_bin` read a time without a zone in UTC](bug-origin-of-date-bin.md) |
| 251 | [`date_bin` put a summer Monday in the week before](bug-bins-of-local-times.md) |
| 253 | [NOT bound too tightly before EXISTS](bug-not-exists-before-a-test.md) |
| 254 | [A minus sign negated only the first field of an interval](bug-negated-interval.md) |
| 255 | [`ORDER BY (2)` sorted by a constant](bug-position-in-parentheses.md) |
| 256 | [A constant key of grouping sets was confused with its value](bug-constant-key-of-grouping-sets.md) |
| 257 | [A number in a string was read as an interval of months](bug-string-interval-without-a-unit.md) |
| 258 | [A join looked past the tables before a comma](bug-names-across-a-comma.md) |
| 259 | [The workers converted a chain of unions in one step](bug-types-of-a-chain-of-unions.md) |
| 260 | [A column named `current_date` gave today's date](bug-column-named-like-a-function.md) |
| 261 | [Two aggregates over IN or EXISTS were refused](bug-two-tests-of-subqueries.md) |
| 262 | [Some sorts and windows over a union were refused](bug-sorted-union-of-repeated-keys.md) |
| 263 | [A part of a function's definition was taken for a key](bug-definition-matched-a-key.md) |
| 315 | [`width_bucket` put a value on an edge in the bucket below](bug-edge-of-a-bucket.md) |
| 316 | [A name that two results shared meant the first](bug-name-of-two-results.md) |
| 317 | [A delimiter that overlapped itself was found in other places](bug-overlapping-delimiters.md) |
| 318 | [`timestampdiff` counted a month more than Spark near the end of a month](bug-months-from-the-end-of-a-month.md) |
| 319 | [`date_diff('week', …)` counted Mondays](bug-weeks-between-dates.md) |
| 320 | [`overlay` with a negative length repeated characters](bug-negative-length-of-overlay.md) |
| 321 | [`%x` and `%c` were American dates in `strftime`](bug-whole-dates-of-strftime.md) |
| 322 | [A possessive quantifier was read as two quantifiers](bug-possessive-quantifier.md) |
| 323 | [A quoted `position` swapped its arguments](bug-quoted-function.md) |
| 324 | [Parts of a table in FROM or WITH were ignored](bug-ignored-parts-of-a-table.md) |
| 325 | [`GROUP BY ALL` of constants gave a row for no rows](bug-group-by-all-of-constants.md) |
| 326 | [A stray END dropped the rest of a statement](bug-stray-end.md) |
| 327 | [The rewritten `width_bucket` lost its types](bug-types-of-a-bucket.md) |
| 328 | [ORDER BY refused a column that USING had merged](bug-order-by-a-merged-column.md) |
| 329 | [A minus was applied after `::`](bug-minus-before-a-cast.md) |
| 353 | [`trunc` of a float overflowed](bug-trunc-overflowed.md) |
| 354 | [`next_day` gave NULL for an unknown day](bug-unknown-day-of-the-week.md) |
| 355 | [`regexp_count` missed an empty match after another match](bug-empty-match-after-a-match.md) |
| 356 | [A negative position was a constant](bug-negative-position.md) |
| 357 | [A fraction of a month or a day had a meaning of its own](bug-fraction-of-an-interval.md) |
| 358 | [The epoch of a year was 360 days](bug-epoch-of-a-year.md) |
| 359 | [Binary was cut and padded as text](bug-binary-cut-as-text.md) |
| 360 | [The pattern `y` padded the year](bug-padded-year.md) |
| 361 | [`strptime` read 69 as 2069](bug-year-69.md) |
| 362 | [The pattern `y` put a plus before a year after 9999](bug-plus-before-a-year.md) |
| 305 | [`nvl2` did not match a key of `IS NOT NULL`](bug-nvl2-and-its-key.md) |
| 306 | [`dayname(t)` was refused beside a key of `CAST(t AS DATE)`](bug-argument-that-is-not-a-key.md) |
| 307 | [A window did not partition by a constant key](bug-window-over-a-constant-key.md) |
| 308 | [`GROUP BY ALL` left out a correlated subquery](bug-group-by-all-and-a-subquery.md) |
| 309 | [A key with a subquery could not be written out again](bug-subquery-key-written-twice.md) |
| 310 | [A column as the default of `lag` gave an obscure message](bug-default-of-lag.md) |
| 311 | [A window over the ranks of one row was refused](bug-window-over-ranks-of-one-row.md) |
| 312 | [The client could not return a constant interval](bug-constant-interval-in-the-client.md) |
| 313 | [A constant key kept its value inside an expression](bug-constant-key-inside-an-expression.md) |
| 314 | [A subquery that selected `current_date` hid the function](bug-column-named-by-the-clock.md) |
| 400 | [The default of `lag` still changed the other rows](bug-default-retyped-the-value.md) |
| 401 | [A default of `lag` that failed gave an internal message](bug-default-that-fails.md) |
| 402 | [The default of `lag` over extracted seconds lost its fraction](bug-default-of-extracted-seconds.md) |
| 403 | [An alias lost to a column that was only a part of a key](bug-alias-of-a-part-of-a-key.md) |
| 404 | [A constant key that was named by its alias kept its value inside an expression](bug-constant-key-by-its-alias.md) |
| 405 | [The negation of a key with IN or EXISTS was not read from that key](bug-negated-key.md) |
| 406 | [HAVING read a column where Spark and DuckDB read its alias](bug-hidden-alias-in-having.md) |
| 407 | [ORDER BY did not read an alias named `current_date`](bug-alias-named-by-the-clock.md) |
| 408 | [NOT BETWEEN, and the two spellings of NOT IN, did not match their key](bug-spellings-of-a-negated-key.md) |
| 409 | [`CASE x WHEN` and `ifnull` did not match their key](bug-key-in-another-spelling.md) |
| 410 | [A constant key that was not spelled out in an expression kept its value](bug-unwritten-constant-key.md) |
| 411 | [A constant key could not be compared with its alias](bug-constant-key-beside-its-alias.md) |
| 412 | [The default of `lag` was still rounded if the field of `date_part` was computed](bug-computed-field-of-seconds.md) |
| 413 | [The default of `lag` was refused beside unrelated seconds](bug-default-beside-seconds.md) |
| 414 | [Two kinds of name are not found across parentheses](bug-names-across-parentheses.md) |
| 415 | [The alias of a constant key could not be tested with IN, BETWEEN or LIKE](bug-test-of-a-constant-key.md) |
| 416 | [HAVING could not repeat a rounded key that was named like its column](bug-rounded-key-in-having.md) |
| 417 | [HAVING read a larger key where Spark and DuckDB read an alias](bug-larger-key-in-having.md) |
| 418 | [HAVING took `left` with a negative length for a prefix](bug-negative-length-in-having.md) |
| 419 | [An expression over an alias turned into another key](bug-alias-inside-a-key.md) |
| 348 | [`lag` did not read a constant key](bug-lag-of-a-constant-key.md) |
| 349 | [A retry that was refused blamed its input](bug-refused-retry-blamed-its-input.md) |
| 350 | [A column of an enclosing query hid `current_date`](bug-outer-column-hid-the-clock.md) |
|  | [With `AWS_ENDPOINT_URL_S3` set, the plug-in read from another store than Spark](bug-spark-endpoint-variable.md) |
| 274 | [The plug-in read a column as NULL if the query spelled it in two ways](bug-spark-two-spellings.md) |
| 275 | [The plug-in read the wrong field of an Iceberg file if the table had forgotten its history](bug-spark-forgotten-iceberg-schemas.md) |
| 277 | [Python returned a drawn table as the result of a script whose rows were written](bug-python-script-with-an-output.md) |
| 278 | [Python raised other exceptions than its own if the command could not be started](bug-python-errors-before-the-start.md) |
| 440 | [A committed write could be reported as failed, and held its permit for a minute](bug-write-ticket.md) |
| 441 | [The gateway reported a write as aborted if the cluster had forgotten its job](bug-gateway-forgotten-write.md) |
| 442 | [Python returned an earlier statement's plan, or only a part of a plan](bug-python-plan-of-a-script.md) |
| 443 | [Python returned no rows for `save=False`](bug-python-destination-switched-off.md) |
| 444 | [Python misread some arguments, or raised other exceptions than its own for them](bug-python-argument-types.md) |
| 445 | [A comment hid the SQL after a lone carriage return](bug-comment-and-carriage-return.md) |
| 446 | [A `?` beside numbered parameters could take the wrong value](bug-mixed-placeholders.md) |
| 447 | [A parameter of an extension type was taken for its integer](bug-extension-type-parameter.md) |
| 448 | [The Airflow DAG rolled up the wrong day east of UTC, and skipped one each autumn](bug-dag-time-zone.md) |
| 449 | [The Airflow DAG could run the nightly script twice at once](bug-dag-overlapping-runs.md) |
| 450 | [Rows of parameters after the eighth message were dropped](bug-parameters-cut-short.md) |
| 451 | [A cursor that is closed unread counts as a query for 60 s](bug-cursor-closed-unread.md) |
| 452 | [A statement ran once for several empty rows of parameters](bug-empty-rows-of-parameters.md) |
| 453 | [A task of the Airflow DAG that timed out left its command running](bug-dag-timeout-leaves-a-child.md) |
| 454 | [The Airflow DAG was a day behind if Airflow made data intervals](bug-dag-data-intervals.md) |
| 455 | [Drivers run a batch without parameters once, and JDBC ignores a rollback](bug-what-drivers-do-not-send.md) |
| 276 | [Summer time ended for good with the year 2099](bug-summer-time-after-2099.md) |
| 279 | [An instant after 2262 could not be formatted](bug-formatting-late-instants.md) |
| 280 | [A zone or an offset in a parsed text could be misread](bug-zones-in-parse-patterns.md) |
| 281 | [An offset was still misread if the pattern was not a constant](bug-zones-in-computed-patterns.md) |
| 365 | [`date_format` could not print the offset of a TIMESTAMP in UTC](bug-formatting-an-offset.md) |
| 366 | [`unix_timestamp` with a pattern rounded down before 1970](bug-fraction-before-1970.md) |
| 367 | [The default of `lag` changed the type of its result](bug-type-of-a-default.md) |
| 368 | [Some texts could not be parsed by a pattern](bug-pattern-without-a-day.md) |
| 390 | [`yy` and offsets of early times were not Spark's](bug-formatting-early-times.md) |
| 391 | [A date was formatted as a midnight that the clocks skipped](bug-hour-of-a-date.md) |
| 392 | [The client ordered intervals field by field](bug-intervals-ordered-by-fields.md) |
| 393 | [A pattern read texts that Spark rejects](bug-lenient-patterns.md) |
| 394 | [`to_date` kept the date of a time that the clocks skip](bug-date-of-a-skipped-time.md) |
| 395 | [Four quotes in a date pattern gave two](bug-four-quotes.md) |
| 396 | [`strptime` read other texts than DuckDB does](bug-strptime-unlike-duckdb.md) |
| 397 | [`strptime` differed from DuckDB for some numbered weeks](bug-weeks-in-strptime.md) |
| 398 | [`strptime` refused a no-break space](bug-no-break-space-in-strptime.md) |
| 399 | [`strptime` did not apply PM to `%H`](bug-pm-beside-a-24-hour-field.md) |
| 510 | [`strptime` refused `epoch`](bug-words-in-strptime.md) |
| 511 | [HAVING could not repeat a key that was rounded to tens](bug-key-rounded-to-tens.md) |
| 512 | [An alias beside a subquery is refused if a key has another subquery](bug-alias-beside-a-subquery.md) |
| 513 | [HAVING cannot read an alias and the column that it hides](bug-alias-and-column-in-one-condition.md) |
| 330 | [The plug-in aggregated a damaged file that Spark refuses](bug-spark-crc-files.md) |
| 331 | [The fallback to Spark padded a LIKE on a CHAR column](bug-spark-fallback-analyzed-twice.md) |
| 332 | [The plug-in read buckets that Spark skips](bug-spark-skipped-buckets.md) |
| 333 | [The plug-in kept -0 in a constant key that was an array](bug-spark-nested-constant-keys.md) |
| 334 | [The plug-in aggregated a page whose header was damaged](bug-spark-page-headers.md) |
| 460 | [The plug-in read a dropped column in place of Iceberg's metadata column](bug-spark-dropped-metadata-name.md) |
| 461 | [The plug-in counted the rows of a file whose footer was damaged](bug-spark-damaged-row-count.md) |
| 462 | [The plug-in ignored `spark.sql.optimizer.metadataOnly`](bug-spark-metadata-only.md) |
| 463 | [The plug-in read files beyond a table's declared buckets](bug-spark-undeclared-buckets.md) |
| 464 | [The plug-in counted distinct values across buckets, where Spark counts within each](bug-spark-distinct-by-bucket.md) |
| 465 | [The plug-in kept rows that Spark skips in a file of milliseconds](bug-spark-filter-in-milliseconds.md) |
| 466 | [The plug-in read bytes of a fixed length as a string, which Spark refuses](bug-spark-fixed-bytes-as-string.md) |
| 467 | [The plug-in kept rows that Spark skips in a file with a narrower decimal](bug-spark-filter-on-a-narrow-decimal.md) |
| 468 | [The plug-in missed a setting that changed between planning and running](bug-spark-settings-after-planning.md) |
| 469 | [The plug-in kept rows that Spark skips under a filter in October 1582](bug-spark-filter-in-october-1582.md) |
| 470 | [The plug-in kept rows that Spark skips under NOT IN in a file with narrower integers](bug-spark-list-on-a-narrow-integer.md) |
| 471 | [The plug-in read a column that Spark fills with the rows' positions](bug-spark-row-index-column.md) |
| 472 | [The plug-in counted across buckets if two functions had the same distinct values](bug-spark-two-distincts-by-bucket.md) |
| 473 | [A Spark query that has failed waits for its job](bug-spark-failed-query-waits.md), which is open |
| 474 | [The plug-in kept rows that Spark skips if its executors are in another time zone](bug-spark-filter-across-time-zones.md) |
| 480 | [The drain of one of two workers did not end under steady load](bug-drain-under-steady-load.md) |
| 481 | [A drain ended while the holder that stays was still replacing its damaged replica](bug-drain-during-a-fetch.md) |
