# Narrow decimals in 64 bits

**The problem.** TPC-H Q1 took 1.25 times as long as DuckDB. In a profile of its map, 13.5 of 62.6 ns a row went to two products of prices. Each
column was widened to 128 bits, and each step checked every row for overflow.

**The options** were to teach every decimal kernel about 64-bit arrays, or to evaluate a whole expression in words when a batch's magnitudes
prove that nothing can overflow. The second leaves the general kernels as the only definition of rounding and of errors, since it gives up on any
batch that might need either. A property test compares the two. Only that one was built.

| 48 million rows, 8 cores of a busy VM, two runs | Seconds | User seconds |
|---|---|---|
| Before | 1.34, 1.22 | 4.2, 4.1 |
| After | 0.90, 0.90 | 3.1, 3.2 |
| DuckDB | 0.96, 0.71 | 4.3, 3.8 |

The gain in user time is this change's: a build just before it took as much as the first row's. About half of the gain in seconds is from
executors that start more cheaply.

**What is left** is outside the workers. About 0.19 s of the 0.90 passed before and after the job, with a lightly optimised client. The same
fixed time keeps the pivot behind DuckDB (0.47 and 0.52 s, against 0.32 and 0.39, for 24 million rows), although its job takes 0.32 s. A profile of the
planner showed no function above 6%.
