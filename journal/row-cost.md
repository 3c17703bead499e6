# A second pass over the cost of a row

**The problem.** With [the new row format](row-format.md), the rollup still cost 0.80 to 0.86 of what it had at `120d17b`, where 0.7 was
required. Its profile was flat: of 195 ns a row, the kernel had 41, and no function had more than 13. With a reduce-side merge it cost 235 ns.

**The method.** The Xeon that was used had no instruction counters, and its load was between 30 and 300 on 32 cores. So each profile of
96 million rows is scaled to make the Snappy decoder, which did not change, 12.3 ns a row. Each figure is from one profile, and differences
under about 1 ns mean little. [The final measurement](row-format.md#the-final-measurement) was made on a quiet machine.

## What was kept

| Change | What it affects, in ns a row | Before | After |
|---|---|---|---|
| Each stage keeps its own ceiling of retained pages, an eviction trims a mapping, and a miss grows the longest one | Executors' page faults with a reduce-side merge | 16 to 21 | 8 |
| The same, and a table starts at the size that the stage's last task needed | Executors' page faults with a direct exchange | 5.5 to 7.2 | 3.4 |
| A second copy of the codec's, the hash's and the update's loops for AVX-512 | Those loops | 37.3 | 29.9 |
| A spill prefetches to the L2 cache, where more misses can be outstanding | Gathering a spill | 6.2 | 4.7 |
| Moving a block's rows prefetches the next block | Verifying checksums | 2.9 | 2.1 |
| A layout is reevaluated on 256 rows | Fitting layouts | 1.6 | 0.4 |
| Rows are compressed even if they stay in memory | User time on one worker of 16 GiB, which now touches a fifth fewer pages | 128 | 126 |

The first four and the sixth together took the rollup from 195 to 173 ns, and from 235 to 219 with a reduce-side merge.

- **The page faults were a bug.** Map and merge tasks take turns on one executor. Each change of stage halved the ceiling, and an eviction
  dropped a whole mapping, so every task faulted its buffer in again. Fuller retention has a price: an executor can reach its limit with retained
  pages alone, so whatever maps memory without the allocator, such as a new thread, must release them first.
- **AVX-512 had been tried and removed,** when it gained 3 ns in the codec alone. Gathers and the group update bring that to 7 ns, or 4% of
  the job, which is marginal. It does nothing on Zen 3, and it is off on processors that lower their clock for it.
- **Copying short strings in overlapping blocks stays.** For strings of 20 to 39 bytes it takes 2.8 ns, against 6.3 to 6.6 for `memcpy`, and a
  string is copied twice. The comparison that went with it was unused, and is gone.
- Two small changes were not timed alone: prefetching a log's next page, and searching for the few strings of a nearly empty vector when rows are copied.

## What did not help

The group table was timed in a program of its own, in which all variants took turns. The figures are nanoseconds a row for counting and updating
the rollup's three sets, in two runs.

| Variant | Time |
|---|---|
| **As it is** | 29.7, 31.1 |
| One SIMD comparison of four slots, as in Swiss tables | 34.1, 35.4 |
| The same, with no branch on whether the key is new | 34.1, 35.1 |
| New groups initialized in bulk after the probe | 31.2, 32.7 |
| Five slots for each group in place of three, which holds fewer groups | 29.4, 30.1 |
| Half or twice as many slots for finding duplicates | 31.5, 33.9; 31.8, 33.1 |
| No check for overflow, as a bound on what a cheaper check could gain | 28.9, 29.6 |

**The wrong guess** was that the probe's stalls were mispredicted branches that could be removed for free. A first version of this benchmark also
favoured whichever variant ran last, because the variants shared their input.

| Attempt at fewer bytes, on 32 million rows | Bytes a row in the map's runs | Verdict |
|---|---|---|
| Four times as many sub-buckets | The rollup: 18.81 to 19.23. Three DISTINCT columns: 17.33 to 16.63 | The blocks' headers cost the rollup more than the two bits save |
| A sample four times as large | 18.69 | It adds about 0.2 s of processor time to planning |
| The same, with dictionaries three times as large | 18.37 | That is 2%, for dictionaries that every worker must receive and hold |

Narrow rows still take more than in the old format: 8.3 bytes against 7.1 for a depot and a shipment, and 5.0 against 4.3 for a depot and a customer.
Only sorting each block would recover that. It was not built then, because its estimated cost equalled its gain, but it [was later](row-bytes.md).

## Why the targets are still missed

- **Waits for the disk.** During the map, the quiet machine read about 1.85 GB/s and wrote 1.25 GB/s. Reading alone reaches about the same total, so the
  disk appears to be saturated, and writing spills in the background was not built. The distinct stage keeps the cores about 90% busy.
- **One large worker.** The kernel's first touch of the pages that hold runs took between 9 and 63 ns a row, presumably depending on whether the VM already
  had them from its host. Each byte is also copied four times between the map's buffer and the reducer's, which took about 14 ns. Smaller spans were
  written and dropped untimed, because the planner gives such a worker buckets that are already as large as its spans.
- **Outliers.** One row in 1,000 added about 19 ns of user time, spread over sparse string vectors, finding duplicates with a string key, allocation, and
  blocks of one or two rows. Only the first of those was worked on.
- **Large results.** For nearly unique groups, about a quarter of the time goes to the Parquet library's writer and Snappy, which treat each
  38-digit decimal as a byte string of its own.
