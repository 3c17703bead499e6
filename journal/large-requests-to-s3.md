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

## Later

**Prefixes need nothing.** Each worker starts with its own contiguous part of the list of files, so the running splits are already spread over the keys.

**Slowing down together.** A refusal now widens the gap between any two of a process's requests by a quarter, up to 100 ms, and an accepted request narrows it by as much. A common pause after each refusal was
rejected, because a store that refuses 30% of requests at random would then stop a scan. So the gap grows only once refusals are the majority. In a unit test's model of a rate limit, it sends
about two requests for each accepted one. It was not timed against a store that limits its rate, and a worker's slots do not share it.

**The time.** The rollup of 192 million rows on one worker of three slots and 12 GB, from and to the mock store, in 392 requests of 14 MB with the footers:

| Cores for the worker and the store together | Local, seconds | From and to S3 |
|---|---|---|
| Seven | 14.3, 13.5 | 16.3, 14.6 |
| Five, with a build whose local map is faster | 15.7, 11.7, 12.3 | 15.3, 15.7, 16.0 |

The machine's load was about 200. The target of 1.15 holds in the first row and **is missed in the second,** where receiving and the mock compete with the map. Planning and the export add 1.5 s in both.
