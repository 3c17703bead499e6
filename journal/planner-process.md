# Planning in a child process

**The problem.** [The audit](audit.md) found that planning had no time limit. With
`WHERE a < levenshtein(repeat('a', 500000), repeat('b', 500000))`, the client was still folding the constant after 40 s.
A gateway went on computing after its client was killed, outside `--max-queries`. Reading the code showed three siblings:

- Folder pruning and the sample evaluate the query's expressions too.
- A panic or an abort in a function ended the whole gateway.
- A query on a cluster table was checked on the thread that handles Ctrl-C, so it could not be interrupted.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Time out the wait, and let the thread keep its place in `--max-queries` | The cores stay busy, and enough such queries close the gateway until it is restarted |
| Check a flag between expressions or batches | The time goes into one call of one function |
| Limit the arguments of slow functions | It needs a list of them, and does nothing about aborts |
| Run a whole client in a child process | It needs credentials, a new connection for each query, and the gateway's knowledge of which workers exist |
| Run only the planning steps in a child process | Chosen |

**The design.** Each query gets one process, which parses, lists the input, folds constants, samples and plans. The future
that waits for a step owns the process, so every way of giving up (a timeout, Ctrl-C, a closed connection) kills it. The
child has no connection to the cluster: its parent reads cluster tables for it, many reads at a time.

The limit is on elapsed time, unlike a task's, so that it covers hung storage too. Planning reads a large CSV file from end
to end to find where records start, so a fixed limit would refuse honest jobs, and CSV input adds 1 s for each 10 MiB. The
default of 5 minutes is a guess that leaves room for listing very many objects. Waits for the leader are left out, so that
a lost majority still gives exit code 4.

**The cost.** `EXPLAIN` from the command line, in milliseconds: the median and range of nine alternating runs of the test
build, on 32 cores with a load average of about 100. The plans were identical.

| Input | Before | After |
|---|---|---|
| A CSV file of one row | 28 (22 to 46) | 41 (26 to 88) |
| 192 million rows of Parquet, by path | 177 (150 to 199) | 174 (159 to 445) |
| A cluster table of 16 million rows | 213 (165 to 260) | 267 (186 to 353) |

## Limits on memory, and queries that do not aggregate

**The problem.** Three things were left open at first, and a second audit hit two of them. 12 KB of SQL, with 500 constants such as
`repeat('x0', 150000)`, took a gateway to 1.9 GiB: the planner had no memory limit, and it sent the folded query to the gateway, which sent it
back for the next step. Two slow samples held both of the gateway's turns to sample, and so blocked all aggregations. And the gateway
evaluated a query that does not aggregate in its own process, where it could not be stopped within a batch.

| Question | Options | Choice |
|---|---|---|
| How to bound planning's memory | Count the bytes of constants; or `RLIMIT_DATA`, as for executors | The limit. Counting would miss the next cause, such as a regular expression or a sample. The parser's 256 MiB of stack would count although it is not touched, so the limit is raised by that much while the parser runs |
| How to keep the gateway itself small | Limit the size of replies; or leave the query and its files in the child between steps | The second. The parent now gets only columns, rows and the finished plan |
| Where to pick rows | A job with no exchange; or the planner process | The planner process, which could already read cluster tables. A job would write and replicate all rows before the first was sent, and would need a cluster for `SELECT 1` |
| Turns to sample | Keep them but bound the wait; or drop them | Dropped. With a bounded wait they guarantee nothing. The bound is now `--max-queries` times `--planning-memory`, which is more than two samples took |

The other options were only reasoned about. Executors and planners now share how they are started, their framing, and how their
death is read (`machine/child.rs`).

**A surprise.** The sample was thought to take about 100 MB at most. With 91 computed aggregates, the planner had 230 MiB resident,
because only the sample's input was bounded, and not what is computed from it. Queries of several hundred aggregates would have hit the
new limit, so the sample now has at most four million computed values.
