# The checks before 0.4.0

Someone who wrote none of the code made these checks, with real programs on one busy machine. The build was that of `c8c642aa`, which sets the version.
The tests that had changed are judged [elsewhere](replaced-tests.md#all-changes-from-031-to-040).

## What earlier releases stored

Each old program stored tables of 200,000 rows on three workers, by `table put` and by `--save`, in up to 23 types. It then made requests with ids: a save, inserts, plain exports,
replaced partitions and Delta commits, and from 0.3.0 on also two updates and an insert from a view.

| Release | Tables | Requests | Rows, names and output files | Retries |
|---|---|---|---|---|
| 0.2.0, `bdc434ae` | Only its golden folders, since its program was not built | | Whole | Wrote nothing |
| 0.2.1, `ab45ad54` | 42 | 9 | The same | Exited with 0, and wrote nothing |
| 0.3.0, `56b0f5d7` | 50, with a view | 12 | The same | The same |
| 0.3.1, `b08e8957` | 50, with a view | 12 | The same | The same |

That was compared three times: on opening, after `cluster finalize`, and after another restart. `job wait` knew every id, and three ids were tried with other SQL, and refused.

## A rolling upgrade

Five workers of 0.3.1, each in a network of its own, followed [the manual](../docs/operations/upgrading.md#rolling-upgrades): forward, back, forward again, and `cluster finalize`.
Five clients ran a rollup, inserts, updates, Delta appends and replacements of partitions throughout. From the first pass on, each call took either release's program at random.

All 1,174 calls exited with 0 at their first try. The 59 rollups equalled DuckDB's, and each write was there once. A worker of 0.3.1 was refused after the finalization.

## Programs that follow the manual of 0.3.1

| What ran, unchanged | Result beside 0.3.1 |
|---|---|
| Over 60 commands from its README, guides and `examples/`, with its Python package and dbt adapter | The same answers and exit codes, but for `--replace-partitions` into a new folder, which is a step in the changelog |
| Its 44 tests of the Python API, with its own package and with the new one | All pass |
| The flags of every command | Only `--waves` is gone, as the changelog says |
| The JSON of `table`, `job`, `cluster status`, `recover`, `--report` and `EXPLAIN` | No key is gone or has another type |

Not run: its commands for S3, REST catalogs, JDBC, Spark, Docker and Kubernetes.

## The packages

`cargo run --release -- demo` and `cargo xtask dist` succeeded, in a checkout whose dependencies were already built. The wheel was installed in an empty environment from its file, and in another
from a local Git URL, which took 11 minutes. Both ran the rollup outside the checkout, with and without a cluster, and the saved result was exact.

The dbt adapter installs beside dbt-core 1.10. The newest dbt-core was not tried, because one of its dependencies downloads a file from GitHub, which this machine could not reach.

## Answers that neither release gives

[An earlier check](promise-checks.md#2027-01-09-the-fixes-of-031) saw five such answers from a client of 0.3.0, and did not keep the queries. So each of the 957 statements of the `.slt` files,
and 606 queries of the reproductions, ran in ten pairs of client and workers. Queries ran as jobs. Old clients also read the tables that newer ones had written.

| Client | Workers or tables | Such answers | Cause |
|---|---|---|---|
| 0.3.0 | Tables of 0.3.1 | 1 | It sees the padding of a `CHAR(n)`, which it does not know ([bug 1103](bugs/char-padding-seen-by-old-clients.md)) |
| 0.3.0 | Workers of 0.3.1 | 1 | It computed two constants from JSON with a NaN, wrongly ([bug 668](bugs/nan-in-json.md)). The third failed, so it left that to the workers, who no longer fail |
| 0.3.1 | Workers of 0.3.0 | 1, where 0.3.1 refuses | Those workers do not check a late value's form (bug 1246) |
| 0.3.0, 0.2.1 | 0.4.0 | None | They are refused at the handshake, with exit code 2 |
| 0.3.1 | 0.4.0, before and after `cluster finalize` | None | |
| 0.4.0 | Workers of 0.3.1 | None | |

One more was no mix of meanings: an earlier DELETE of 0.3.0 had left its table with other rows. Whether the five queries were of these kinds cannot be known.

The empty rows say little, since only 36 of those statements differ between 0.3.1 and 0.4.0. Reading the changes to the workers' functions and readers gave more:

- One function has another meaning, and a query that applies it to both a constant and a row [is wrong in either mix](bugs/two-releases-in-one-query.md). That is open.
- A query that meets one fix in the client and one in the workers gets only the fix of the newer side. So the client of 0.3.1 still rounds decimals of two scales (bug 1522).
- With a client of 0.3.1, new workers fail `TRY_CAST` of a JSON string `"NA"` among numbers, which both releases give as NULL. `null=NA` in the path is what the message advises.
- A client of 0.3.1 refuses a view of the Spark dialect. It read and changed tables with added columns, comments and partition columns rightly.

## The reproductions that CI leaves out

All seven cases of `timed.py` held, one at a time and at their first run, on four cores of a machine whose load was at times over 100.
The two of `fleet.py` were not run, because their 400 workers need a machine to themselves.
