# Queries that are extreme in one way

**The problem.** A task's buffers were bounded, but whatever grew with the *query* was not counted. Each of these is a
legal query on one worker of 64 MiB. The figures are the worker's peak resident size, measured from outside.

| Query | Before | After | Cause |
|---|---|---|---|
| 1,300 `count(*) FILTER` columns, 20,000 groups | 655 MiB, 40 s | 43 MiB, 5 s | Idle encoders filled the writer's memory, so each batch became a row group, and the footer grew |
| 3,000 computed columns, 10,000 groups | 1,140 MiB, 52 s | 43 MiB, 3 s | The same |
| 8,000 computed columns | 191 MiB | Refused | Nothing was set aside for result columns |
| ORDER BY on 1,200 strings of 100 KiB | 130 MiB | 47 MiB | Compressed pages were shrunk in place, and each left a hole in the heap |
| `greatest` of 3,000 operands | 116 MiB | 31 MiB | Only strings counted against a slice's memory |
| A LIKE pattern of 900 KiB | 484 MiB | 20 MiB | Arrow compiles it to a regular expression |
| A regular expression of 40 KB in the data | 161 MiB | A data error, at 22 MiB | Its syntax tree is built before the library checks any limit |
| 300 string columns with large pages | Failed at column 99 | Succeeds | The reader had 30% of the task, however many columns there were |

The ORDER BY case looked like a fault of the sorter. It was not: with strings that do not compress, the same query
took 46 MiB.

## The Parquet writer

| Option | Outcome |
|---|---|
| Only end the file when its footer is large | Not tried. It bounds memory, but 3,000 encoders still do not fit, and files would have ten rows |
| Always buffer rows, and encode one column at a time | Not tried. Unencoded rows are several times larger, so ordinary results would get shorter row groups |
| **Encode as rows come while the encoders fit, and otherwise buffer** | Chosen. An ordinary result is written as before |

A file also ends when its footer has used its share. A result with thousands of columns therefore has many small
files. Keeping the footer on disk would cure that, but the `parquet` crate writes a footer only from memory.

## Expressions

- **Temporaries.** Wrapping every operation to count its result would slow ordinary arithmetic. The shape of an
  expression tells how many arrays it holds at once, so the evaluator takes fewer rows when that number is large.
- **LIKE.** A short constant is left to Arrow. Any other pattern is matched by a greedy loop that allocates nothing.
- **Regular expressions.** DataFusion offers no way to set the library's size limits. A pattern's size is estimated
  from its syntax, and `crates/query/sql/tests/memory.rs` checks the estimate with a counting allocator: a Unicode `\w{100}` takes
  22 MB to compile, and is estimated at 25 MB. The old guess was 64 KiB for any pattern. Patterns from the data are
  grouped, and compiled one at a time.
- **Panics.** Calling every function, operator and cast with every combination of extreme values found three causes:
  a negative length in `lpad` and `rpad`, a huge length with an empty fill, and a change of time zone within a day of
  the ends of chrono's range.
- **Nested CASE of strings** took time exponential in its depth to find its own type. Forty levels never finished.

## Under a hard limit

An executor's limit counts what is mapped, touched or not, and the fuzzer treats reaching it as a failure. At first about
one seed in 35 did, and so did CUBE with `min` and `max` of 700 KiB strings.

- **A wrong guess.** The CUBE seemed to need more room for copies of its long rows, but raising that room did not help.
  A log of live allocations showed a heap of 21 MiB that held 4 MiB. Arrow allocates with `posix_memalign`, and glibc
  cannot reuse a freed aligned block for another of the same size. Aligning buffers in our own global allocator took that
  heap to 6 MiB, and the heap of a wide ORDER BY from 31 MiB to 3 MiB.
- **Leftovers.** A scan of many columns left a heap of 24 MiB mapped, and the next task started with that much less. An
  executor that keeps more than a sixth of a task's memory is now replaced.
- **The retry lowered limits.** With half the memory, a retried task allowed strings of half the length, and failed with
  a message that blamed the data. Limits that fail a job now come from the memory that was planned.
- **Arrow reports some failed allocations as errors**, which failed the job without a retry. They now end the executor.
- **Hundreds of keys or DISTINCT columns.** Each key had a dictionary of up to 96 KiB in the plan, and each DISTINCT column a
  table of its own, with no limit on either total. Both totals are now limited.
- **Long rows.** The planner sets aside eight times the longest row in its sample, up to half of a task's memory.

After these changes, about 800 seeds ran without a task reaching its limit. One case is left to the retry on purpose:
strings of nearly a megabyte that the sample missed reached the limit in one seed of 28, and that job still succeeded.
The rollup is planned with the same buffers as before. On 15 million rows and three workers, its median processor time
over eight runs was 4.7 s both before and after.

## The planner

`Overhead` adds up what the query itself takes, and that is removed from the task's memory before the rest is divided.
The first megabyte is free, so an ordinary query is planned exactly as before. Past half of a task's memory the query
is refused, and the planner tries larger caps until it finds one to recommend.
