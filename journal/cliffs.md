# Looking for cliffs

**The problem.** The benchmark is mostly one schema from one writer. So 32 million rows of a web log (URLs, UUIDs, phrases,
times, prices) were written by DuckDB, pyarrow and Polars, and about 30 queries were run on 8 workers of 64 MiB and on DuckDB
2.0.1 with all the memory it wanted. The files and the workers' folders were in memory. Each figure is **one run on a busy
machine**, so they are CPU seconds, and a stage's seconds are a rough guide only.

Results were compared with DuckDB's by a digest, which ignores order. All agreed but for sums of doubles, where DuckDB rounds
as it goes: those checked against Python's `fsum` were equal to it. No worker passed 51 MiB.

## What was slow

| Input and query | DuckDB | Before | After | Cause |
|---|---|---|---|---|
| pyarrow with zstd, 7 columns of numbers | 4.2 | 18.1 | 3.3 | Dictionaries on disk |
| The same, 10 columns with strings | 12.3 | 30.5 | 11.6 | |
| Polars, the same 10 | 10.8 | 19.1 | 13.7 | |
| DuckDB with zstd and a million rows a group, the same 10 | 12.9 | 39.5 | 18.3 | |
| The rollup from zstd, with `--task-memory 37.2MiB` | | 19.8 | 9.4 | |
| pyarrow's defaults, 61 columns of 4 million rows | 6.0 | 352 | 25.7 | And short batches |
| A dictionary of 600,000 URLs, 16 million rows | 7.2 | 35.9 | 24.1 | It still spills |

| Query | Stage | Tasks and seconds before | After | Cause |
|---|---|---|---|---|
| 8 million groups, ORDER BY the key | order | 1, 7.2 | 40, 1.3 | One task sorted |
| 11 million, ORDER BY a UUID | order | 1, 20.2 | 16, 3.4 | |
| 8 million, ORDER BY the count | order | 1, 8.9 | 40, 6.6 | One still gets most rows |
| The first million of those | order | 1, 4.0 | 1, 2.2 | A prefix that told nothing |
| ROLLUP of 100 million rows in 1.3 MB | map | 1, 12.2 | 100, 2.0 | Splits went by bytes alone |
| A filter that no sampled row passes | group | 1 | 8 | No rows meant one group |
| 16 files, each sorted by the key | group | 2 | 16 | Every place was the start of a file |

## What was done

**Dictionaries** (`42c1ff0`, `bcd8009`). pyarrow gives each column a dictionary of up to 1 MiB, and a scan had about 4 MiB for
all of them and for inflated pages too. One that lost went to disk, and cost a system call a value. Which one lost depended on
the order of asking, so more memory could be slower. Now the sample notes the dictionaries' sizes, and the plan gives them up
to two fifths of the task, from the combiner and the run buffer. Pages, which are cheap on disk, have a limit of their own. A
dictionary that still spills is read a batch at a time, in its own order. The rollup's are small, and its shares did not change.

That left the 61 columns at 93 s. A wide batch has about a thousand rows, so each read all of every dictionary for them. Such a
column of numbers now decodes up to 16,384 rows ahead. Larger dictionaries also meant that the key's encoder could no longer
keep the last one alive, or make a code for each of its entries: nothing had set that memory aside.

**Sorting** (`8b0ff9c`). [The first design](ordering.md) held that ranges of the sort key cannot be known before the groups are.
They need not be known, only fixed: any dividers give a right answer. The planner finishes the sample's groups, and cuts their
sort keys evenly, into at most 64 ranges. Letting every task read all rows and keep its own would also balance an order by
counts, but sends the result once for each task. It was not built.

The sorter compared the first eight bytes of keys first, and in Arrow's row format those are a mark for NULL and a number's high
bytes. It now takes the first eight that differ among the rows in its buffer.

**The sample.** With 16 even files its 16 places were 16 starts of files, so it saw only the least keys of sorted files, and
missed a value that was hot in the last 30% of each. The places are now staggered by the golden section. At 384 million rows
the rollup's plan is the same. If a filter refuses the whole sample, the refused rows stand in for those that will pass. A
split may now be under 8 MiB, if it holds a million rows.

## What was not slow

Processor time against DuckDB's, before any change.

| Query | Ratio |
|---|---|
| ROLLUP of three keys with DISTINCT | 0.2 |
| A key from `regexp_replace` | 0.6 |
| count(DISTINCT) with no key: numbers, URLs, phrases | 0.7, 1.3, 1.5 |
| Top ten of two keys, and of URLs | 0.8, 1.0 |
| Two DISTINCT columns by day and country | 0.8 |
| 4,000 small files; CSV in four files, and in one of 1.3 GB | 0.7 to 1.1; 0.8 to 0.9 |
| SELECT DISTINCT of three columns; LIKE | 0.9; 1.0 |
| Every group of URLs, and of UUIDs | 1.1 |
| min of strings, in 8 million groups and in 9,000 | 1.3, 1.7 |
| `date_trunc` and CASE; a filter for one user | 1.7; 1.9 |
| Sums of doubles, in 8 million groups and in 9,000 | 1.3, 2.8 |

## Left

- **An order by counts or sums** is divided badly, since the sample's are too small. That query took 23.6 CPU seconds where one
  task took 13.8, probably for a second attempt at the slow task. With LIMIT or OFFSET one task sorts.
- **A distinct value that is hot only between the places** still goes to one task. With one in 5.6% of the rows, the stage took
  0.3 to 0.6 s, like any other. On hundreds of workers it would be the slowest task by far. Combining its rows at the map helps
  only if they have few keys, and sending them another way would make a record's range depend on the attempt.
- **Dictionaries of over about 15 MiB in all** cost 3 to 4 times DuckDB's time, and those of strings do not decode ahead.
- **Planning 4,000 small files** took the client 2.6 s, mostly in mapping and unmapping buffers to check every footer.
