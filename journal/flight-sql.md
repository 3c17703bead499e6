# Flight SQL: when the job runs, and what the gateway keeps

**The problem.** A Flight client makes two calls: one asks where the rows are, and one fetches them. Either may be dropped
at any moment. A job outlives its client by design, so a gateway that merely forwarded calls would leave jobs running, and
results on three disks for ten minutes, each time that somebody pressed Ctrl-C in a notebook.

These options were weighed by reading the protocol and the driver. Only the last was built.

| Option | What goes wrong |
|---|---|
| The ticket is the SQL, and the job runs during the fetch | Nothing to keep. But `execute` succeeds for a job that will fail, and the error comes out of whichever library is reading the stream. A ticket used twice runs twice |
| The job runs in the first call, and the ticket is its id | Nothing to keep. But job ids are on the web page, so a client could fetch, and so delete, the result of a job that was not its own |
| **The job runs in the first call, and the ticket is a random number that names a task in the gateway** | Both calls must reach one gateway, as they do over one connection |

Each query is one task that outlives both calls, and reads from top to bottom: check, plan, submit, follow, offer, send,
tidy up. There is no clean-up in a destructor. Prepared statements need none at all, because the handle is the text.

**Rows without a job.** Tidewater refuses a query that does not aggregate. But `pandas.read_sql_table` sends
`SELECT * FROM totals`, and reading last night's totals is the first thing that an analyst wants. Matching a few known
probes as text would have been a special case for each tool. Grouping by every column and repeating each row by its count
would read a whole table for `LIMIT 10`. So such a query is planned as its `SELECT DISTINCT` would be, and the gateway runs
the workers' two evaluators over the table with nothing between them. `SELECT 1` is then the same thing over one empty row.

**Parameters** become literals in the text, at the places where the parser's tokenizer finds them. The other way was to
carry typed placeholders through the planner, which folds constants and needs every type at once. The price is that a
statement cannot say its parameters' types before it is bound. ADBC does not care. JDBC does, and fails.

Measured with the ADBC driver 1.13 and 4 workers, on a machine with a load of about 140 on 32 cores, so the times are upper bounds:

| | Time | Gateway's peak memory |
|---|---|---|
| `SELECT 1`, prepared and run, median of 30 | 9 ms | |
| `count(*)` of 514,110 rows, likewise | 88 ms | |
| A job's result of 1,167 MiB, with a pause of 3 s after the first batch | | 50–55 MiB |
| A table of 24 million rows, 1,369 MiB as Arrow | 5.9 s | 74 MiB |
| 31 clients at once, 171 MiB each, all pausing for 4 s | | 500 MiB |
| From freezing a client with SIGSTOP to the end of its job | 27 s | |

**Wrong guesses.** We expected Arrow's IPC reader to panic on damaged parameters, which would end the gateway for everybody.
A test now sets each byte of a sound message to 35 values in turn, and it found none. We also expected a server to need to
state only the features that it has. The JDBC driver threw a `NullPointerException` from `supportsBatchUpdates`, so the
common ones that it lacks are stated too. Its rarer questions may still throw.
