# The journal

One file for each decision: the problem and how it showed, the options with their numbers, and the wrong guesses.

**Start here**

- [The baseline](baseline.md)
- [Who sends what to whom](routing-distinct.md)
- [What a run looks like](run-format.md)
- [Getting the disk's speed in 64 MiB](disk-io.md)
- [Sorted runs, columns and pushing, built and timed](three-alternatives.md)
- [Scheduling the night](scheduling-the-night.md)

**Reading, computing and writing**

- [One form for every record](records-as-lanes.md)
- [Planning from a sample](planning-from-a-sample.md)
- [How much of DataFusion to use, and where](sql-planning.md)
- [Expressions that make more than they read](growing-expressions.md)
- [ORDER BY and LIMIT](ordering.md)
- [Streaming Parquet pages](streaming-parquet-pages.md)
- [Cutting one huge CSV file, and typing its columns](cutting-csv.md)
- [Reading S3 in 64 MiB](reading-s3.md)
- [Output that is whole or absent, with no rename](output-to-s3.md)
- [Pruning without a second set of rules, Hive's folders, and Spark's timestamps](pruning.md)

**Scheduling and recovery**

- [The task graph: one shape for every stage, and nothing in the log](task-graph.md)
- [Whom to blame for a failed attempt](blame.md)
- [Recovering before a death is certain](suspicion.md)
- [How the leader and its workers talk](sessions.md)
- [The leader at a thousand workers](a-thousand-workers.md)
- [Long lists of files](long-lists.md)
- [What SIGTERM should do](stopping.md)
- [Never running a job twice, with a bounded memory](running-once.md)

**Consensus and storage**

- [The replicated log: elections, joining, and the disk](consensus.md)
- [Restarting from a disk that may be old](old-disks.md)
- [Copies on disk, and moving them in one mebibyte](store.md)
- [Saving a large result without waiting for it](saving-results.md)
- [Copysets](copysets.md)
- [Deleting files that nothing needs, and never one that something does](collecting-files.md)
- [Storing a table: copy the files, or write them anew?](table-put.md)

**Processes and the network**

- [The worker's process: its threads, and what it costs](worker-process.md)
- [Thirty-two tasks in one process](many-slots.md)
- [One binary, linked at a fixed address](fixed-address-binary.md)
- [One port, plain frames, and no buffers](network.md)
- [Encryption in under two kilobytes a connection](encryption.md)
- [Who is trusted with what](trust.md)
- [Finding the leader when some workers are frozen](finding-the-leader.md)
- [Knowing which processes are a local cluster's](local-cluster-processes.md)
- [One definition for flags, variables and the file](settings.md)

**Clients**

- [Flight SQL: when the job runs, and what the gateway keeps](flight-sql.md)
- [The hottest keys](hottest-keys.md)
- [Fitting the terminal](terminal.md)
- [Watching a thousand workers without troubling their leader](watching.md)
- [The page: what it says first, how it draws a job, and who gets in](web-page.md)

**Measuring and checking**

- [A benchmark that is fair to the peers](benchmark.md)
- [A reference answer for tens of billions of rows](reference-answer.md)
- [The simulator](simulator.md)
- [Fuzzing](fuzzing.md)
- [Checking the promises from outside](audit.md)

**Bugs, each with its test**

- [Bugs found by the differential test](bugs-answers.md)
- [Bugs that the audit found](bugs-audit.md)
- [Bugs in the control plane](bugs-control.md)
- [Bugs in reading input](bugs-input.md)
- [Bugs in the schedule](bugs-schedule.md)
- [Bugs found by the simulators](bugs-simulator.md)
- [Bugs at the door](bugs-security.md)
- [Bugs in the terminal](bugs-terminal.md)
- [Bugs in the worker process, the network and the store](bugs-worker.md)
