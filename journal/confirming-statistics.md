# Confirming Parquet statistics before they prune

**Problem.** [Bug 166](bugs/false-parquet-statistics.md): a footer has no checksum, and a row group that it rules out is never read.
So one damaged bound lost rows without an error.

| Option | Outcome |
|---|---|
| Trust bounds that the footer has twice | Not built. Strings and counts of NULLs have one copy, and both copies lie within a few bytes |
| Never prune another writer's files | It is `statistics=ignore` |
| Demand that the pages' statistics equal the footer's | Not built. A page index truncates long bounds, so sound files would differ |
| **Ask the filter again, with what the pages' statistics add up to** | Chosen. A row group is skipped only if both sources rule it out |

Only the columns that decide are confirmed, for up to 512 chunks at a time. A file with our checksum and a cluster table need no pages.
If the second source cannot be read, the row group is.

## What it costs

8 million rows of three BIGINTs, in two files and 16 row groups. The filter is on one column, and rules out 15 groups. One worker read
from a loopback S3 without latency. Requests and bytes are of one run and include the client's sample, and requests vary by about 15.
The local time is that of the map stage from the page cache, as the least and the median of five runs. The machine was overloaded, so it shows only the trend.

| Writer | `statistics` | Pruned | Requests | MB | Local ms |
|---|---|---|---|---|---|
| pyarrow, with a page index | `trust`, as in 0.3.1 | 15 | 170 | 64 | 31, 89 |
| | `confirm` | 15 | 157 | 60 | 49, 101 |
| | `ignore` | 0 | 259 | 179 | 96, 154 |
| pyarrow's default, with statistics in the pages' headers | `trust` | 15 | 181 | 68 | 58, 68 |
| | `confirm` | 15 | 208 | 106 | 53, 133 |
| | `ignore` | 0 | 246 | 181 | 148, 187 |
| DuckDB, with neither | `trust` | 15 | 109 | 36 | 58, 89 |
| | `confirm` | 0 | 194 | 174 | 96, 321 |
| | `ignore` | 0 | 196 | 161 | 137, 160 |

A page index costs less than the noise. Headers cost the filter's column in S3, because a request for each page would cost more.
DuckDB's files lose their pruning. The first version read the headers with a plain range reader, and took 80 more requests than `trust`, one after another.
Through the download window it takes 27 more. A scan that prunes nothing costs nothing more.

## The statistics of a lake table's log

A Delta log and an Iceberg manifest have no checksum either, and a file that they ruled out was never opened. So one false bound lost rows from a query,
and kept them from a DELETE, an UPDATE or a MERGE.

| Option | Outcome |
|---|---|
| Believe the logs of listed writers | Not built. It does nothing against damage, and a checkpoint or a rewritten manifest does not say who first wrote a bound |
| Leave all pruning to the workers | Not built. The planner would size jobs for the whole table, and a change would conflict with every other writer |
| Confirm with the footer and the pages | Not built. For PyIceberg's files in S3 the client would download the filter's column |
| **The log nominates a file, and its footer must rule out each row group** | Chosen. The footer is judged by the scan's own code, with its list of writers |

Partition values stay authoritative, since for Delta there is no other copy. The log's bounds are still widened or ignored as before, because a
bound that was copied from a footer is no second opinion.

**Cost.** One footer for each file that statistics skip, 128 at a time in S3. A statement prunes three times or more, so the verdicts are kept by a hash of
the filter and the file. On a local Delta table of 5,000 files, of which a filter skips 4,999, a statement took 1.26 processor seconds against 0.86 with `trust`
(one run each, of a lightly optimised build on a loaded machine). In S3 it is one more request for each skipped file.
Files whose footers prove nothing are now read: those of unlisted writers, and INT96 times, which Spark writes by default.

**A wrong guess:** that `deltalake`'s files name parquet-rs. They name delta-rs, so the first version pruned none of them. That writer is now listed.

## What remains

- A writer that computes both copies wrongly is caught only by reading. The list of trusted writers and `ignore` are for that.
- A column whose type conflicts with the table's was taken for all NULL on the footer's word. [It is now read](bugs/166-column-taken-for-null.md).

## Skipping by the keys themselves

In DuckDB's files a filter still skips the other columns of the batches that it rejects ([late materialization](late-materialization.md)), but the bounds of a join's keys skipped nothing.
TPC-DS 21, 37 and 39, which join a few dates to 49 million rows in the order of their dates, took 1.7 to 2.8 times the processor time of 0.3.1.

| Option | Outcome |
|---|---|
| Decode the deciding column in the footer's place | Not built. It needs a second column reader inside the selection of row groups |
| Give the scan all of the keys' bounds as its filter | Built first. TPC-DS 21 fell only from 1.4 to 1.0 processor seconds, and 37 not at all: the other key is a plain column, and decompressing it was half of the time |
| **After a batch that no join kept, give the scan the one bound that rejects it** | Chosen. It relies on no statistics, so it is safe for any writer. TPC-DS 21, 37 and 39 took 0.4, 0.6 and 1.6 processor seconds, from 1.4, 1.6 and 2.7 |

From S3 the skipped columns are still downloaded, so there only the processor time comes back.

## The exact rules

The manual of 0.4.0 leaves out these details.

Confirming by Spark's page index takes about one more read for each file. pyarrow's headers take a read for each page, or in S3 the filter's column.
DuckDB's files have neither, so each row group's filter columns and join keys are read. In a lake table, the client reads the footer of each file that
the log rules out. Spark's INT96 times, and the files of unlisted writers, can never agree with the log.
