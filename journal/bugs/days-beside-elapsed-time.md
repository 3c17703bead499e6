# Days beside a difference of instants became 24 hours each

Bug 230, found while checking the fix of [bug 209](month-among-alternatives.md). 0.2.0 has it too.

**How it showed.** In Oslo, with `a` at noon on 27 March 2027 and `b` 49 hours later, `a + least(INTERVAL 2 DAYS, b - a)` was 13:00. Spark and DuckDB give noon.
`CASE`, `coalesce`, `greatest`, sums, unions and `VALUES` did the same, and `CAST(b - a AS INTERVAL)` made days of elapsed time.

**Cause.** Both kinds are stored as a duration, and only the nominal type says whether its days follow the calendar. The common type of the two was elapsed time.

**Fix.** The mixture has a nominal type of its own. An expression that chooses among alternatives also builds a condition that says which kind each row has, and
an addition to an instant follows that. A column has no such condition. Nor has a sum, whose result depends on which part is added first. Such a row is added
in both ways, and fails if the results differ. In a sum, less than a day beside elapsed time is elapsed time. At first these additions were refused when they were planned,
which also refused `t + (b - a + n * INTERVAL 1 MINUTE)`, and queries that cross no change of the clocks. Storing the mixture as an interval was rejected, because an interval cannot be returned or grouped, and overflows at 292 years.

**The second fix** lets a column keep the kind. A second column would have had to follow the first through `max`, `lag` and subqueries. So the kind goes into the two lowest bits
of the length, which keeps its order, and is taken out where the column is read.

**Test.** `dates` in `crates/programs/cli/tests/slt`, and `a_column_of_days_and_elapsed_time_can_be_added_to_an_instant` in `tools/reproductions/sql.py`.

**Cost.** A sum of both kinds, or a key that groups them, still fails if its whole days cross a change of the clocks, since it has two right answers.
A mixed column holds at most 73,000 years. The operands of an addition are computed several times.
