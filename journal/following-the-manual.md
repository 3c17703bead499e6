# Following the manual

## The problem

The manual was written with knowledge of the code, so it could omit steps that seem obvious. To find them, a reader
followed it for release 0.3.0. **The reader was a model with no knowledge of the project,** told to act as a data
engineer. It read the README, the pages and examples that it links to, and `--help`, but no source code.

## What was tried

Everything ran on four cores of one machine, with a binary that was already built. Loopback addresses stood in for
machines, with other ports, paths and memory caps than the pages give.

| Subject | Tried | Result |
|---|---|---|
| README, getting started | The demo, both pages' queries, the shell, a local cluster, and killing and restarting one of its workers | As written |
| Input and output | Parquet and CSV options, partitions, a Delta table and its earlier version, and a repeated request | As written |
| Tables and changes | Both pages' examples, a view, a macro, `LOCATION`, `INSERT`, `UPDATE`, `DELETE` and `OPTIMIZE` | Stumbles 1 and 2, and the fault below |
| Scripts | A repeated and a conflicting request id, `--detach`, `--deadline`, `nightly.sh` and `month_to_date.sh` | Stumbles 3, 4 and 14 |
| Python | The example and an invalid query, in an environment where `pip install git+URL` had installed the package | Stumble 5 |
| Flight SQL | ADBC, `analyst.py`, TLS, and a write with and without its header | As written |
| Deploying, monitoring | Five members with credentials, a settings file, the gateway, metrics and probes | Stumbles 6 to 9 |
| Elastic workers | One that joined and was stopped, and the local fleet | As written |
| Failures | SIGKILL of the leader during a rollup of 16 million rows, its replacement, and a drain during which another member was killed and removed | The rollup had the demo's 403,514 rows, and every table regained three replicas. Stumbles 10 and 11 |
| Upgrading | Three members of 0.2.1, with a saved table and a request id | Both survived. Stumble 12 |
| Recovery | Two of three members killed. `recover` from one folder and from two, and `table put` into another cluster | The loaded table had the expected count and sum. Stumble 13 |

Not tried: the build and test commands, S3, Iceberg, JSON, JDBC, Spark, dbt, systemd, Docker, Kubernetes, a rolling
upgrade, and the web page in a browser.

## The stumbles

| | What happened | What the manual now says |
|---|---|---|
| 1 | Getting started stops `night`, and later pages use it. A query exited with 4 | Start it again first |
| 2 | The link for `--save` led to a page that did not explain it. Only `--help` said that it replaces a table | What it does |
| 3 | The zone of `--deadline 06:00` was not given, and "raises the job's share" was unclear. `TZ` moved the deadline, and `--time-zone` did not | The zone, and the other forms |
| 4 | `nightly.sh` exited with 2 for lack of a cluster. Its paths were only in the script, and no page made `scans-by-day/` | An example on the sample data |
| 5 | The Python example failed with `No module named 'pandas'`. The page also called `pip install git+URL` untested | Install pandas first. The caveat is gone |
| 6 | With all workers on one machine, the first save exited with 3. The reason came only after the steps | Step 2 names `--failure-domain` |
| 7 | `cluster init` reported four workers of five. The fifth joined within seconds | That this is normal |
| 8 | No page had a command for a gateway with credentials. With a client's keys it lacked `token`. Then `curl` failed with `Received HTTP/0.9`, and over HTTPS on the certificate's name | A new section of Deploying |
| 9 | The rolling restart polls port 7443, which the deployment's command does not open. Found by reading | It needs `--health` |
| 10 | `cluster drain` returned with 0 while replicas were still moving. Workers' ids were unexplained, and `w4` was the fifth address | When a drain ends, what the process then does, and where ids are shown |
| 11 | `cluster remove` just after a kill said `w5 is not down: drain it instead` | Wait until it shows as `down` |
| 12 | The upgrade's steps did not say whether old keys work, and only the changelog said that workers now need keys or `--open`. Found by reading | Both, in step 4 |
| 13 | With one folder of three, `recover` exited with 1, and the example's `rescued/tables/totals` did not exist | Load from `unconfirmed/` |
| 14 | After its input was rewritten, `nightly.sh` printed an `error:` line, and then succeeded | Go by the exit code |

## A fault of the product

`OPTIMIZE` does not merge all the small files of a cluster table. On a local cluster of four workers, run
`CREATE TABLE o AS SELECT 0 AS a; INSERT INTO o VALUES (1); OPTIMIZE o`, and `table list` usually still shows two files.

| Files of one row each | After one, two and three runs of `OPTIMIZE` |
|---|---|
| 2 | 2, 2, 2 |
| 3 | 3, 3, 3, and in another try 2, 2, 2 |
| 6 | 3, 2, 1 |
| 41 | 4, 3, 3 |

The count and the sum were right each time, and a Delta table's two files became one. The figures suggest that files are
merged separately for each worker, but that is a guess. It is listed in the known issues.
