# Days beside a difference of instants became 24 hours each

Bug 230, found while checking the fix of [bug 209](bug-month-among-alternatives.md). 0.2.0 has it too.

**How it showed.** In Oslo, with `a` at noon on 27 March 2027 and `b` 49 hours later, `a + least(INTERVAL 2 DAYS, b - a)` was 13:00. Spark and DuckDB give noon.
`CASE`, `coalesce`, `greatest`, sums, unions and `VALUES` did the same, and `CAST(b - a AS INTERVAL)` made days of elapsed time.

**Cause.** Both kinds are stored as a duration, and only the nominal type says whether its days follow the calendar. The common type of the two was elapsed time.

**Fix.** The mixture has a nominal type of its own. An expression that chooses among alternatives also builds a condition that says which kind each row has, and
an addition to an instant follows that. A column has no such condition. Nor has a sum, whose result depends on which part is added first. Adding either to an instant
is refused. Storing the mixture as an interval was rejected, because an interval cannot be returned or grouped, and overflows at 292 years.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** In a named zone other than UTC, those additions are refused even if no row crosses a change of the clocks. That includes `t + (b - a + n * INTERVAL 1 MINUTE)`,
since `n` minutes may be a day. The alternatives of an addition that is accepted are computed several times. No format changes.
