# Sums of floats and averages in the client were rounded at each step

Found while checking the fixes for 0.2.1.

**How it showed.** In the client, the sum of 1e20, 3 and -1e20 was 0, the average of 0.1, 0.2 and -0.3 was not 0, and `avg(DISTINCT x)` merged
integers above 2^53. `sum(DISTINCT x)` and `approx_count_distinct` failed over a frame whose start moves, and the latter failed for floats.

**Cause.** DataFusion's functions add doubles one at a time, and its `avg` converts every value to a double first. Some of its accumulators cannot
remove a row.

**Fix.** Floats use the exact accumulator that windows have. Averages of integers and decimals, and their distinct sums over windows, use a sum of 256
bits, which is divided once. Over a window, `approx_count_distinct` counts exactly.

These accumulators report over twice their size. To spill, DataFusion copies their states without reserving memory, so with their true size an
aggregation of millions of groups reached the process's limit and failed. With several threads it still did, so a plan that has them with GROUP BY
runs on one.

**Test.** `windows` in `crates/programs/cli/tests/slt`, and `exact_averages_that_do_not_fit_spill` in
`crates/programs/cli/tests/commands/client_memory.rs`. `exact_sums_by_group_use_one_thread` in `crates/query/sql/src/local/mod.rs` checks the number of threads.

**Cost.** Grouped averages, variances and sums of floats in the client are slower, and take a few hundred bytes for each group. In single runs over 2.5
million groups of one row, an average of integers took 2.0 s in place of 0.3 s, and a sum of floats with a deviation 13 s in place of 0.4 s. With
1,000 groups, two averages took 2.4 s in place of 0.8 s. Those runs could use several threads, and the client's part of such a statement now
has one. The workers are unchanged.
