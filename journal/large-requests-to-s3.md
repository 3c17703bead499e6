# Large requests to S3

**Problem.** The night of 100 TB made 44 million requests of 2.26 MB. They cost more than its machines, and exceed the rate of a prefix.
A request was at most 4 MiB, because a task kept at most 96 MiB for downloads.

**Chosen.** A task of over about 600 MiB gives downloads a fifth of its memory, up to 256 MiB. Adjacent column chunks are then joined up to a sixth of
that, and at most 32 MiB. A long chunk is cut by its column's share of the memory, so that the pieces of all columns fit at once. One size for all
would have spilled them. Smaller tasks are unchanged.

The rollup of 48 million rows in 24 files, on one worker of 16 GiB and four cores, with the same answer. One run each, counted by a mock:

| | Distinct requests, with 24 footers | With hedged ones | MiB | Largest |
|---|---|---|---|---|
| 0.3.1 | 553 | 633 | 1,293 | 2 MiB |
| Now | 96 | 127 | 1,291 | 26 MiB |

So a request for data has 19 MB. Gaps of over 512 KiB are still not bridged, since the link is the night's limit. A query that skips wide columns
between narrow ones therefore keeps small requests.

**Not measured:** the time, and what the smaller shuffle buffer costs. **Not built:** spreading the running splits over prefixes, and
a common backoff when the store throttles. Each request still backs off by itself.
