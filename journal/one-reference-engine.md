# One reference engine for each function

## The problem

A review of 0.2.1 found seven wrong answers in scalar functions. `%S.%f` read `.123456` as `.000123`. `yyyy` read `24` as the year 24.
The replacement `US$5` gave `US`. `'C:\data' LIKE 'C:\data'` was false. `[+--]` lost the sign of `-5`. `'1030'` was a TIME of 1,030 microseconds.
`date_diff('hour', ...)` counted an hour that the clocks had skipped.

Five had one cause. We patched the differences that we knew of in a pattern or a text, and gave the rest to chrono, Arrow or the `regex` crate.
Whatever no patch foresaw had that library's meaning, which is neither Spark's nor DuckDB's. The patches had also grown on each other:
`strptime` marked its patterns with the invented fields `%!` and `%Ey`, and `date_format` was a CASE that rewrote its own pattern for rare rows.

## The options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Patch the seven | It leaves the class. Reading the same code found more: `&&` and `[` inside a class, the option `m`, and three different parsers behind `to_timestamp` |
| Link RE2, or write a backtracking matcher for Java | One is a C++ dependency, and the other gives up linear time |
| Make every regular expression RE2's | It is simpler, but `regexp_like` and `regexp_instr` are Spark's names, and would differ from Spark on a text that ends with a newline |
| **Parse by the reference's grammar, and refuse what is not listed** | Chosen. An omission is now a refusal, and not a wrong answer |

Date patterns compile to fields that our own code formats and reads. A regular expression is parsed as Java's or as RE2's, and written out
construct by construct for the `regex` crate. Text is cast to TIME and INTERVAL by our own parsers, and a failed cast no longer falls back to Arrow's.

Java's `$` was the hard part. It also matches before a last line end, and the `regex` crate cannot look ahead. A hidden group takes the line end,
and the matcher cuts every position back to that group's start. That is exact unless more of the pattern follows the `$`. Then, and only for a text that ends with a line end, the row fails.

Where following the reference would have silently changed a query of 0.2.1, we mostly refuse instead: `LIKE 'a\_b'` without `ESCAPE`, `$1` beside DuckDB's options,
`7.5 // 2` and `LIMIT 2.6`. `%z`, `TIMESTAMP(0)` and `INTERVAL '0.3 years'` have only one engine, so they take its values, and the changelog lists them.
We kept abbreviations such as `%F` outside `strftime`, because each stands for fields of DuckDB's and can mean nothing else.

## What the comparison found

`crates/query/sql/tests/references` generates over 100,000 calls for each seed, about half for each engine, in a minute. It is one process for each engine, and no cluster.
A function must give the engine's value, fail where it fails, or give a listed refusal, and may not refuse more than 40% of what the engine answers.
Five seeds and some added forms found these in the new code:

| Finding | Outcome |
|---|---|
| `to_utc_timestamp` took the second of two repeated times, and Spark takes the first. It also took offsets such as `-0590` | Inherited from 0.2.1, and not among the seven. It has its own kernel now |
| `+01:2:03` was a zone, and `04:53:32+92` a TIME | Both fail |
| Under `x`, Java cannot read `+0030` | Copied |
| Spark loses a quote at the end of a pattern that parses a fraction | Refused |
| RE2 in DuckDB allows two groups of one name | Allowed |
| DuckDB's `date_diff` loses a day whose midnight is skipped, and the first of two repeated hours | Not copied, since its answer is not the elapsed time. The manual lists it |
| `date_trunc('h', t)` is NULL in Spark | We keep DuckDB's value, and list it |

It found no wrong value in a regular expression or in LIKE. Of the generated patterns that Spark answers, about a fifth are refused. The generator is rich in lookahead, `(?x)` and the like. For DuckDB it is about 1%.

## Wrong guesses and mistakes

- We expected DuckDB's `~` to match the whole text, and its option `m` to make `^` match at lines. In 2.0 neither is so.
- Java 17's `\b` knows all letters, and Java 19's only ASCII. We follow the later, so the comparison gives `\b` only ASCII.
- Translating a column of LIKE patterns in a kernel of its own counted each pattern against the row's budget again, so one of 400 KB no longer fitted. The matcher now translates each row into one buffer.
- Moving the replacement from the third operand to the fifth left the bound on the result's size reading the wrong one. An existing test caught it, after building over 2 GB of text.
- Speed was not measured in an optimised build. Patterns are still compiled once for each batch, and a short constant LIKE still goes to Arrow.

## The registry

A function's names were in up to four lists, and its behaviour in three `match` blocks on names, of up to 162 lines. Now it is one entry in
`sql/src/functions/registry.rs`: names, reference, parameters, and either a lowering or a definition in SQL.

The aggregates have a trait and a file each. Many scalar functions need no code at all, so a table of values with function pointers is shorter.
The workers keep their own list of kernels, because they must not link the planner. Tests hold the manual's table, and the list of compared cases, to the registry.

At first each lookup made a new placeholder function for DataFusion's planner. Those compare by address, so `a // b` no longer matched its own key in GROUP BY. A statement now keeps one for each name.
