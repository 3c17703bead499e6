# The journal

One file for each decision: the problem and how it showed, the options with their numbers, and the wrong guesses. A file
says when an option was only reasoned about or modelled. The commit is where the choice was made or measured.

*The rollup* is the [nightly query](../tools/datagen/src/rollup.sql), and *the floor* is the time that it takes just to read
and decode its input. A *target* or *must* was set before the work began, and an *aim* is a harder one.

## Start here

| Question | Answer | Commit |
|---|---|---|
| [The baseline](baseline.md) | The first commit that ran the rollup, against which later ones are timed | `1f456c8` |
| [Who sends what to whom](routing-distinct.md) | Each row once, by its distinct value, so the hub is hot nowhere | `5b20dbf` |
| [What a run looks like](run-format.md) | Rows packed by the bit, in hash buckets | `5b20dbf` |
| [Encoding each row once](row-format.md) | A row gets its final bytes as the map scatters it, and changes buckets by a new first word | `7e70ae3` |
| [Sorted runs, columns and pushing](three-alternatives.md) | All three were built and timed, and none won | `f3c86ac` |
| [Getting the disk's speed in 64 MiB](disk-io.md) | Direct I/O from huge pages, with reads issued together | `cadbefb` |
| [Writing each row to disk once](merged-spills.md) | Append spills to one log for each bucket, and evict the longest logs | `0b079fe` |
| [What a hundred machines taught](many-machines.md) | Requests cost as much as bytes; recompute, and go direct while you can | `40d117b` |
| [One hop at any cluster size](reduce-side-merge.md) | Each worker fetches its part in waves during the map, and reduces it from its own disk | `28959b0` |
| [Keeping the link busy during the map](prefetching.md) | Removed: prefetching lost every comparison on separate machines | `4052cca` |
| [Two models of what a job costs](cost-model.md) | The planner's, fitted to VMs, and the projection to 40 TB | `c7915b2` |
| [Scheduling the night](scheduling-the-night.md) | A grid, in which idle workers help the damaged columns | `9da6735` |

## Computing

| Question | Answer | Commit |
|---|---|---|
| [One form for every record](records-as-lanes.md) | Lanes of words, where a lane of zeros is free | `a53e599` |
| [Exact sums of doubles in half the bytes](sums-of-doubles.md) | A scaled integer and its exact residual | `cef4383` |
| [UUIDs and codes as integers](string-templates.md) | Learn a fixed pattern from the sample, and pack its digits | `329556d` |
| [The minimum and maximum of strings](string-extremes.md) | Codes in the order of the strings, beside a lane for the rest | `2c9a634` |
| [Pivots](conditional-sums.md) | Compare each dictionary entry once, blend, and skip zeros | `b2c5479` |
| [Ten million string groups](many-string-groups.md) | Pass the combiner by unless one key is hot | `87cf28f` |
| [Compressing what is already packed](compression.md) | Sort each block and code its common keys. It pays where the disk is the limit | `3300562` |
| [Width classes, ranks, and compressing partials](width-classes.md) | Two bits choose the width of each number, and the second exchange is compressed too | `eaf25c0` |
| [Counting and updating groups](updating-groups.md) | Vectors of sums and maxima in an exact table; sorting and stamps were prototyped and left | `4d219b2` |
| [One file for an aggregate function](aggregate-functions.md) | A function declares its states, and only finishes them | `e566a4d` |
| [One lookup for each value and key](duplicate-rows.md) | Find duplicates in a direct-mapped array, and look up one row of each class | `c240844` |
| [Planning from a sample](planning-from-a-sample.md) | Fix the routes first, so that a wrong guess costs only time | `01ac276` |
| [Estimating groups and bytes](estimating-groups.md) | Fit a finite Zipf law, count pairs rather than rows, and measure compression | `9361bd1` |
| [How much of DataFusion to use](sql-planning.md) | One expression at a time, planned in the client | `26ea282` |
| [What an operator or a function means](scalar-semantics.md) | What Spark and DuckDB agree on, and a refusal where they do not | `06cae0e` |
| [Following Spark's arithmetic, casts, coercions and comparisons](spark-semantics.md) | Our own tables of types, a nominal type beside the held one, and a random test against Spark | |
| [Counting the code of a query's functions](program-text.md) | 2 MiB for each doubling of the different operations, taken from the task's limit | |
| [Expressions that make more than they read](growing-expressions.md) | Bound each operation just before it runs | `8bc16ee` |
| [Queries that are extreme in one way](hostile-queries.md) | Count what grows with the query, and refuse early what cannot fit | `2343512` |
| [ORDER BY and LIMIT](ordering.md) | One sorter of bytes, with a total order | `1ff07c9` |
| [Looking for cliffs](cliffs.md) | Memory for large dictionaries, a sort in many tasks, and a staggered sample | `42c1ff0` |
| [Keys chosen to collide](hash-flooding.md) | Random seeds, and a hash in which no keys collide under every seed | `e068e58` |
| [Thirty-two tasks in one process](many-slots.md) | Reuse finished tasks' pages | `c671a7a` |
| [Keeping a task's pages for the next task](spare-pages.md) | A free list inside the executor's limit, which never raises its peak | `486f1fa` |
| [The size of a query's own cluster](default-size.md) | One worker, with all the cores and most of the free memory | `4daa450` |

## Reading and writing

| Question | Answer | Commit |
|---|---|---|
| [Streaming Parquet pages](streaming-parquet-pages.md) | A decoder of our own, since one page can outgrow the cap | `7a74232` |
| [How far to trust a Parquet file](trusting-parquet-files.md) | Statistics only from listed writers, and no value is cut to fit | `6529ba9` |
| [Large compressed pages](large-compressed-pages.md) | Stream LZ4, and start a row group again when a window does not fit | `f228ba3` |
| [Cutting one huge CSV file](cutting-csv.md) | Follow its quotes from the start, in the client | `7a74232` |
| [Inferring CSV types without changing values](lossless-csv-types.md) | One lossless parser for each type, used for inference and for the scan | `3e759d5` |
| [Input that cannot be read correctly](refusing-input.md) | Refuse table formats, other file formats and unknown files before the job | `ec88c97` |
| [Reading S3 in 64 MiB](reading-s3.md) | Large pieces, through the disk | `5074da3` |
| [Pruning, Hive's folders and Spark's timestamps](pruning.md) | Run the filter's own code on the bounds | `f85f17f` |
| [A narrow filter that statistics cannot prune](late-materialization.md) | Decode the filter's columns first, and skip the others' pages | `dd297ae` |
| [Decoding Spark's files](decoding-spark-files.md) | One zstd call a page, loops for the usual case, and less for each file | `8470aa4` |
| [Decoding Snappy with AVX2](snappy.md) | Decode every byte as a tag, and follow two elements with each load | `1fcd4cf` |
| [Many small files](small-files.md) | The client's planning took as long as the job | `b04cc13` |
| [The map's waits for the disk](waiting-for-the-disk.md) | Four reads in flight for each scan, and the next file's footer early | `6b87802` |
| [Saving a large result](saving-results.md) | Send its copies while it is written | `f328802` |
| [Whole output with no rename](output-to-s3.md) | One owner for the folder, and `_SUCCESS` last | `f85f17f` |

## Scheduling and recovery

| Question | Answer | Commit |
|---|---|---|
| [The task graph](task-graph.md) | One shape for every stage, and nothing in the log | `004f5c2` |
| [Splitting the scheduler](scheduler-parts.md) | One shared core, and policies that each own their state | `e905172` |
| [How the leader and its workers talk](sessions.md) | One numbered channel each way | `8d7be58` |
| [Slow machines](slow-machines.md) | Compare work per busy second, do without the outlier, and probe it until it recovers | `c6f5016` |
| [Telling a fault from a queue](overload.md) | Ping a silent peer, and probe a suspect together with two controls | `761a0d8` |
| [One worker state](worker-states.md) | Five ordered states, one rule of preemption, and turns among jobs | `84c3d19` |
| [Recovering before a death is certain](suspicion.md) | Redo after 1 s, and take the runs back if the worker wakes | `08c4e78` |
| [What losing the leader costs](losing-the-leader.md) | Elect after 1 s while jobs are open, wait for no dead worker, and keep the result's files | |
| [Letting readers keep their progress](redirecting-readers.md) | Redirect them to the recomputed runs, and preempt them when a ready task needs the slot | `55cfb5b` |
| [Letting readers keep their progress](redirecting-readers.md) | Redirect them to the recomputed runs, and preempt them when waiting costs more | `55cfb5b` |
| [Splitting a task during the job](splitting-tasks.md) | An oversize task hands itself back, and is repartitioned and reduced by many. So is one that would leave most slots idle | `c4758dc` |
| [Giving slow owners smaller parts](unequal-parts.md) | Size a reduce-side merge's parts by each owner's speed, and steal nothing afterwards | `498cda3` |
| [Whom to blame for a failed attempt](blame.md) | Both the task and the workers, until evidence decides | `004f5c2` |
| [A task that crashes its workers](crashing-tasks.md) | Count only real crashes, by one rule, and let the launcher restart the worker | `29f5685` |
| [The leader at a thousand workers](a-thousand-workers.md) | Small entries, and patience while it is behind | `bc223c1` |
| [Long lists of files](long-lists.md) | Packed, and sent in paced instalments | `8412629` |
| [Never running a job twice](running-once.md) | Remember by count, and refuse what may have been forgotten | `8d7be58` |
| [A request id reused for another request](reused-request-ids.md) | Keep digests of what was asked, not of the plan | `d1022ef` |
| [What SIGTERM should do](stopping.md) | Serve until no job needs the worker, within a grace | `4bf19e2` |

## Consensus and storage

| Question | Answer | Commit |
|---|---|---|
| [The replicated log](consensus.md) | Every worker votes, with elections that stay quiet at 1,000 | `e358610` |
| [Restarting from a disk that may be old](old-disks.md) | Survey the others before voting | `e358610` |
| [Restarting a process in a bare majority](process-restarts.md) | A marker in tmpfs, and a majority that knows of no later incarnation | |
| [A damaged or missing log](damaged-logs.md) | A watermark tells corruption from a torn tail, and files are quarantined | `235ddfd` |
| [Recovering from the loss of a majority](lost-majority.md) | A barrier entry on two labels before "saved", and an export that adds up | `5b056f4` |
| [Copies on disk, moved in one mebibyte](store.md) | Checksums between the pages, and no buffer held for a stalled peer | `553d6bd` |
| [Copysets](copysets.md) | Four sets of three for each worker, stable as members change | `56d9d89` |
| [Deleting files that nothing needs](collecting-files.md) | Only by a catalog that is known to be newer than the file | `8d7be58` |
| [Storing a table](table-put.md) | Copy whole Parquet files, and write the rest anew | `d72160c` |

## Processes, the network and the door

| Question | Answer | Commit |
|---|---|---|
| [The worker's process](worker-process.md) | A control thread that waits for nothing | `3f5a1e5` |
| [Running tasks in child processes](executor-processes.md) | A process for each slot under `RLIMIT_DATA`, while the worker keeps the network and the runs | `b90be49` |
| [Planning in a child process](planner-process.md) | One process for each query, killed on a timeout or a cancellation | `72bd581` |
| [One binary, at a fixed address](fixed-address-binary.md) | It gives each worker back 5 MiB | `a1a7109` |
| [One port and plain frames](network.md) | No buffers, and deadlines on progress | `9ce7f7b` |
| [Encryption in little memory](encryption.md) | rustls shakes hands, and only its ciphers are kept | `19aed7e` |
| [Who is trusted with what](trust.md) | A key for each role, and nothing from a client on trust | `40a11b4` |
| [Finding the leader among frozen workers](finding-the-leader.md) | Probe a few at a time, and wait for none | `d72160c` |
| [Addresses of two clusters](cluster-identity.md) | Compare them all before the first request, and wait only for strangers | `f803f7e` |
| [Knowing a local cluster's processes](local-cluster-processes.md) | A lock that each holds, in place of a pid file | `8a5ff81` |
| [Flags, variables and the file](settings.md) | The file adds to the command line | `4ec83d0` |

## Clients

| Question | Answer | Commit |
|---|---|---|
| [Flight SQL](flight-sql.md) | The job runs in the first call, and a ticket is good once | `1c1c2a9` |
| [The hottest keys](hottest-keys.md) | From the sample, and exact at the end | `6abda3a` |
| [Fitting the terminal](terminal.md) | Fold wide tables, and cut nothing | `2d4dca8` |
| [Watching a thousand workers](watching.md) | One task asks the leader, and pages never do | `f838e7a` |
| [The page](web-page.md) | A sentence first, and a scale model of the job | `f838e7a` |

## Measuring and checking

| Question | Answer | Commit |
|---|---|---|
| [A benchmark that is fair to the peers](benchmark.md) | Each in its best form, and every answer checked | `f35a2f7` |
| [Workloads as teams have them](wide-workloads.md) | Seven queries over 40 columns that Spark writes, and two more peers | `0ce3dde` |
| [A reference for billions of rows](reference-answer.md) | Work it out from the seed, and read no file | `1a1baeb` |
| [The simulator](simulator.md) | The real control code, on virtual time | `aa590fe` |
| [Checking the promises from outside](audit.md) | Real faults, and a history in which every write is unique | `dc27a19` |
| [Fuzzing](fuzzing.md) | One set of targets, for the tests and for libFuzzer | `0abbeeb` |

## Bugs, each with its test

- By what found them: [the differential test](bugs-answers.md), [the simulators](bugs-simulator.md),
  [the audit](bugs-audit.md).
- By where they were: [reading input](bugs-input.md), [the schedule](bugs-schedule.md),
  [the control plane](bugs-control.md), [the worker, the network and the store](bugs-worker.md),
  [the door](bugs-security.md), [the terminal](bugs-terminal.md).
