# Writing plain rows straight to the output

**The problem.** [An export](workers-write-output.md) was designed for totals, which are small. Once plain scans ran on the workers, a result could be as large as
the input. It was encoded, stored three times, and then decoded, sorted by partition and encoded again. A filter that keeps 36 of 48 million realistic scans, in five
partitions, took 12.6 s, of which the job was 3.0. DuckDB took 4.6 s.

**The limit** is the job alone, since every row must be decoded and encoded once.

| Option | Against |
|---|---|
| Keep the export, and only stop sorting | Still two encodings and four copies on disk. Built too, for the results that stay stored |
| Make row groups by partition in the job, and let the export splice their bytes | One encoding, but four copies. Elastic workers hold no replicas, so 40 TB of rows would need 120 TB on a few members |
| Tasks write both the replicas and the output | The same |
| Tasks stage files, and report them to the leader | The log, the catalog and a new leader's adoption would all learn a second kind of result |
| A retry runs the statement again | It breaks the promise that a request id never runs twice |
| **Tasks stage files, and save a listing of them as their result** | Chosen. The scheduler, the log and request ids are unchanged. The rows exist once, so they can be published once |

**What follows from one copy.**

- The job's staging folder outlives its client. Each client that publishes links the files into a folder of its own, so two retries can overlap, and a kill
  between the first move and the rename loses nothing. In S3 they complete the same uploads, and a failed attempt no longer aborts them.
- Two attempts at a Delta commit in S3 share a data folder. The loser used to delete its folder, which would now delete the winner's rows.
- A folder in S3 cannot be claimed before the job, since a job that fails must leave nothing. An upload that is never completed shows the workers
  that the client may write there.
- An aggregation's result stays stored. It is small beside its work, and programs rely on `job wait` to write it anywhere.

**Every task may still store its rows,** and the export deals with those. That one rule covers a worker that cannot reach the output, a storage that has failed an
earlier attempt, and rows in a thousand partitions, for which each task would write tiny files.

**Partitions** have their files open together and share the memory for row groups. The first version also kept a part of 5 MiB in memory for each upload, and so wrote
nothing directly to S3 even on workers of 256 MiB, whose four slots have 50 MiB each. Parts now wait in temporary files.

**A wrong guess.** A task first wrote the partitions that fitted, and stored its rows from the first one that did not. With six partitions and room for five, each task
left five files of one batch, and a sort had 200 files where an export has 6. A batch is now written whole or not at all, and only if the planner's estimate leaves 1 MiB for each file.

## Measured

Six workers on six cores, with all files in memory. Times are of the whole command, with the start of a temporary cluster. These are single runs.

| | Before | After | DuckDB, with 8 GiB |
|---|---|---|---|
| In five partitions, workers of 256 MiB | 12.6 s, 31.7 core-seconds | 3.4 s, 15.9 | 4.6 s |
| Not partitioned | 5.0 s, 22.7 | 2.9 s, 13.0 | |
| In five partitions, workers of 64 MiB | | 3.3 s, 15.6 | |
| In five partitions, stored and then exported without a sort | 12.6 s | 7.4 s | |
| In five partitions, on a shared disk | 19.9 s | 4.5 s | 5.9 s |

The price is smaller files: 180 of 4.6 MB where there were 95, since a task's input is smaller than an export's.

## Two clients that complete one upload

In CI, one of two concurrent retries got 403 for an upload of the job. A refused completion already looked for the object, but only once. s3s-fs forgets an upload first and
joins its parts afterwards, so for a moment there is neither. An export never met this, as each client has its own uploads. A client now waits up to 10 s for the object of a job's upload.
The price is that a real refusal is reported 10 s later. Probing with a new upload, as for aborts, cannot tell the two apart without publishing an object.

## Giving back what one copy had cost

[A check of the promises](promise-check-changes.md) found two things that 0.2.1 could do and a direct output could not.

**A full output disk failed the job,** and so spent its request id. We had believed that "every task may still store its rows" covered this. But the executor remembered the failure, and an
executor ends after any error, so each retry tried the output again. No test had filled an output. The slot now remembers it, and starts the attempt again at once. The scheduler hears of no failure, and so
no longer takes the output's full disk for the worker's. An unfinished file is removed.

**A request id could not write its rows a second time,** although promise 4.22 keeps its result for ten minutes. The promise had been narrowed to fit.

| Option | Against |
|---|---|
| Keep hard links in the staging folder for ten minutes | Nobody is left to remove them, S3 has no links, and the rows still cannot be printed |
| Tasks write both the output and the replicas | Two encodings and four copies, as with an export, and a third path to test |
| **A statement with a request id stores its rows** | Chosen. By the table above it takes 7.4 s in place of 3.4, where 0.2.1's way took 12.6, and it needs room for the replicas |

A temporary cluster keeps nothing for a retry anyway, so it still writes directly.
