# Optimizations in combination

**Problem.** [A wrong answer](bugs/rank-in-place-of-a-code.md) needed two optimizations that switch on only for certain data. The tests' tables are too
small or too regular for most such paths, so there might have been more.

**Method.** A throwaway generator made 76 tables of 0.3 to 4 million rows. Each column combined one of 18 kinds of value with a distribution: skewed, few,
many, sequential, hot, or hot only late. Most also had values that a sample misses: extremes, NULLs, NaNs, and empty, long or nearly matching strings.
Random aggregations, percentiles, joins, windows and sorts ran on workers of 64 MiB to 2 GiB with random planner flags. Whole results were compared with DuckDB's.

**Result.** Of 989 queries, 980 matched, and 9 failed for lack of disk. None was wrong or crashed. 134 ran with debug assertions.
As a control, a build that still had the first bug got 7 of 29 distinct counts wrong.

| Path, by `EXPLAIN` or the report | Queries that matched |
|---|---|
| Common values as numbers | 259 |
| String templates | 111, of which 73 also had common values |
| Hot DISTINCT values | 252 |
| Sorted blocks | 144 |
| Reduce-side merge | 144 |
| Waves that left a checkpoint | 38 |
| Passes | 67, of which 33 had one string DISTINCT column |
| Tasks split into fragments | 61 |
| Window segments | 69 |
| Top N of each partition | 43 |
| A sampled bound for `LIMIT` | 32 |
| Shuffle joins | 86 |
| Join key filters | 17 |

Twelve large outputs, with late partitions and repeated request ids, matched too. So did 35 handwritten queries of percentiles, nested keys, bitmaps and
`(a, b) IN (SELECT ...)`, apart from one variance's rounding. Eight more were refused as unsupported. No worker was killed, and all input was Parquet.

**The nine failures** were all on four disks of 16 MiB, and each said that the disk was full.

- Three were windows with results of up to 3 million rows, which must fit too.
- Four had `--levels 2` or `--merge-on-reducers true`, and matched without that flag.
- Two also fail with default flags: a percentile, and a distinct count of a 32 MiB shuffle with several frequent values. The latter had only four ranges.
  A pass has at least one range, and a task's spills go to one disk, so the likely cure is to plan more ranges for small disks. That was not tried.
