# A slow link to S3

**Problem (1565).** Through a link of 0.25 MB/s, a job of 24 MB did not end in 300 s, although its bytes take 96 s. Four clocks
ran while bytes were arriving: 50 s for a download, 60 s for a reader's wait, about 66 s for the attempt, and 60 s for an upload.
A task of a large worker also began dozens of downloads at once, so all of them ran out of time together.

| Part | Chosen | Rejected, by reading the code |
|---|---|---|
| Download | The 50 s apply to each chunk. A slow response that breaks is resumed | Relying on the library to resume: it stops 45 s after the request began |
| Reader | No timeout of its own | |
| Requests in flight | Six at first. A block of 128 KiB in under 0.5 s adds one, and one of over 2 s takes one away | Starting with all and shrinking: the first burst is the one that starves |
| Attempt | A task that may read objects gets one more second for each 16 KiB | Progress in heartbeats, which needs a new format |
| Upload | Silent only if the kernel sees no connection of the process deliver 1 KiB/s | Counting the body's chunks: the library hands the body to its HTTP client whole. Our own client would have to repeat its settings for proxies and certificates |

**Cost.** A task that hangs on objects for another reason than the store is now ended by a speculative attempt or by the job's
limit, and hardly by its own timeout. A new scan needs one round trip to reach its full number of requests. In a process with other busy
connections, a silent upload of 5 MiB is given 22 minutes.

The case is `a_slow_link_to_s3_is_not_wasted` in `tools/reproductions/cloud.py`. Slow uploads have only a unit test.
