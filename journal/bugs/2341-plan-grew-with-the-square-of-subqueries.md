# The plan of many subqueries grew with the square of their number

Bug 2341, found by an independent model tester of limits.

**How it showed.** A SELECT of 550 scalar subqueries was refused because "the list of files takes 4.9 MiB". Trying its variants showed that 550 correlated ones, or 550 INs in an OR, asked for workers of 1.4 GiB, and that 550 EXISTS were planned for over two minutes.

**Cause.** Each subquery is a join, and each join lists all the columns before it. A semi join also sank through all the earlier ones, and estimated everything below it at each step.

**Fix.** Over 48 constant subqueries are first gathered into rows of 24 values. In a chain of over 64 joins, the columns that only pass through are packed into arrays of 16 of one type, and unpacked above it. A semi join stays where it is
if over 256 operators are below it. Only operators that 0.4.0 has are used.

Structs were built first. They cut the memory for expressions, but their types list every field, so the plan of 550 correlated subqueries still had 6.6 MiB. A join that names only the columns which it adds would be the plainer fix. It changes the physical plan's format, so no join could use it before `cluster finalize`.

**Test.** `five_hundred_scalar_subqueries_are_planned` and `hundreds_of_subqueries_have_their_own_values` in `tools/reproductions/long_sql.py`.

**Cost.** Among over 48 constant subqueries, one that gives two rows fails the statement even if no row reads it, as in Spark.
