# Reading S3 in 64 MiB

**The problem.** A scan reads each column through a lane of two blocks, and all lanes together get about 2 MiB. That suits a
disk. S3 takes tens of milliseconds to answer any request, so speed is the bytes asked for at once, over that time.

Measured with one worker of 64 MiB, against a small HTTPS file server on loopback that waits 30 ms before each answer. The
machine's load was 40 to 170 on 32 cores, and each figure is one run: trust the counts, and only large differences in time.
Times are of the map stage. Requests include the client's.

| Input | Local disk | A: lanes ask S3 themselves | **B: large pieces, through the disk** |
|---|---|---|---|
| Scans, Snappy, 428 MiB | 1.8 s | 10.5 s, 2,146 requests | 4.8 s, 418 |
| 40 columns of zstd from DuckDB, 158 MiB | 1.8 s | **75.3 s**, 9,430 | 3.2 s, 245 |
| CSV, 244 MiB | 1.6 s | 5.0 s, 272 | 5.0 s, 346 |
| 400 tiny files | 0.1 s | 12.8 s, 1,217 | 3.0 s, 1,217 |
| Scans, 1.3 GiB | 6.8 s | | 10.6 s, 511 |

**A** gave the lanes twelve threads, so that they waited together, and took memory from the run buffer to give them about three
times their room. We expected that to be enough, and it passed every test.

The wide file showed the mistake. Lanes wait together only if they advance together. A zstd page or a dictionary is consumed
whole, one column after another, so just one lane was ever waiting, for about 60 KiB at a time: 2 MiB/s. The client took another
26 s over its sample. No share of 64 MiB makes 40 blocks large.

**B** takes the size of a request away from memory. The footer says which bytes the slice needs. They are joined across gaps of
up to 512 KiB and cut into pieces of 1 to 4 MiB. Six threads pour the pieces into an unnamed file, through 256 KiB each, and the
lanes read that as they would any file. Asking for one piece queues the next six, and a piece that has been read gives its place
back. The lanes and the map's shares are as they were before S3.

The price is that a small worker writes its input to disk and reads it back. One with room lets the page cache hold the file.
Tiny files gained from another change: the ends of six are fetched together, and for a tiny file that is all of it.

Not tried: one long request for each column, left to TCP to pace. A wide table would need a connection for each column, each
with buffers of its own.

**Memory.** We first set aside 5 MiB for HTTP, TLS, the certificates and the buffers. The rollup's peak was then 45 to 46 MiB from
S3 and 41 from disk, with a task that was 5 MiB smaller, so the true cost was nearly twice that. It is now 8 MiB. On 48 million rows:

| Cap | Peak from disk | Peak from S3, over HTTPS |
|---|---|---|
| 64 MiB | 46.0 | 49.9 |
| 48 MiB | 34.2 | 40.7 |

**A slowness that was not S3's.** A zstd file of scans from DuckDB took 6.6 s, and still 5.7 s with no delay at all. From local
disk it took 1.2 s with `--task-memory 33MiB`, 7.1 s with 37.2 MiB, which is what an S3 job then had, and 1.0 s with 40 MiB. So
for that file more memory can be slower. It is probably which of a page and a dictionary is sent to disk. That is not mended.

**Pinning.** Each read says `If-Match`. The test's server, `s3s-fs`, ignores that and leaves ETags out of its listings, and other
stores may too. So the ETag and size of every answer are compared as well, and a listing without ETags is followed by `HEAD`s.

**Errors.** `object_store` puts the store's whole answer in its errors. An S3 refusal can quote the signed request, session token
and all, and a failure goes into the replicated log and the report. Only the status and the error's code are kept.

## The exact rules

The manual of 0.4.0 leaves out these details.

Each process learns its region from the first refusal. An empty variable counts as unset. A worker fetches its role's keys once for all its slots, and
again after four minutes or when S3 calls them expired. A failure to fetch them is retried like a server error. If a store lists the first 8,000 keys
in order, the rest are listed in several ranges at once, and again in sequence if any is out of order. A transfer times out only if it is silent, and
a scan makes fewer requests at once while they are slow. While the store throttles most of a task's requests, they all slow down together. A refusal
(400, 401 or 403) counts as an outage once a task of the same stage has succeeded. No refusal counts against a worker.
