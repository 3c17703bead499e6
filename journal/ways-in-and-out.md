# Fetching, many partitions, JSON and MERGE

These everyday paths took 2 to 8 times as long as in DuckDB. Figures are for 8 million realistic scans on one worker of six cores, as single runs on a busy machine, so only
processor seconds and counts mean much. [quick-queries.md](quick-queries.md) has elapsed times from a quiet one.

## Fetching a result

One thread decoded all of a result's files, which took longer than the job.

| Option | Outcome |
|---|---|
| A thread for each file or row group | Rows must come in order, so each thread would hold a whole decoded row group, or else wait |
| **A thread for each of four groups of columns** | Chosen. Each holds two batches. One wide column still limits it |
| No delta encoding in results | It would need a second kind of result file. [Decoding deltas in bulk](decoding-nulls-and-deltas.md) took the client from about 2.1 to 1.4 processor seconds |

Only one reader in a process has threads at a time, so a gateway's memory grows by a constant.

## 1,000 partitions

Every task met every partition, so the rows were stored, and then exported in pieces that each wrote a file to each partition. The planner now learns the partition columns, and sorts
by them if neighbouring rows of the sample have too many values. A hash would be cheaper, but could not divide a hot partition. It took 23.5 processor seconds in place of 40.6, and
wrote 999 files for 957 partitions in place of 6,014. The result of an aggregation, and one with `ORDER BY`, is left as it is.

## JSON

- **11 MiB in S3 took 5.5 s around a job of 0.3 s.** Inferring types read 40,960 rows in requests of 64 KiB, one after another. A long sample now goes through the download window:
  248 requests became 54. CSV had the same fault.
- Each key of each row was hashed twice with SipHash. The reader now expects the first row's keys. That gave only 7%, from 13.0 to 12.1 processor seconds for 2 million rows with the writing of Parquet,
  less than the profile had suggested. The rest is spread over `serde_json`, and inference takes 0.5 s on one thread before the job.

## MERGE

A MERGE's last job is a union of the rewritten rows and the inserted ones. Only one stage can write a result. The inserted rows came from a shuffle join, and so all the rewritten rows were shuffled too, only to meet them.

| Option | Outcome |
|---|---|
| Let several stages write the result | The scheduler and the commit know one last stage |
| Broadcast the target's keys that pass a Bloom filter | A hot key would make that broadcast as large as the table |
| **Broadcast the distinct keys that the source has** | Chosen, as a rule for any anti join of a small table with a large one. Both branches then scan tables, and share a stage |

Merging a scattered 1% took 15.4 processor seconds in place of 34.6. **If the source's whole rows do not fit a broadcast, the target is still shuffled,** as is one whose source has over a million rows.
Joining only keys would need another job for the changed rows, and was not built.
