# Two uses of a CTE with LIMIT saw different rows

Bug 62 of the audit of `bdc434ae`.

**How it showed.** Where rows tied under a CTE's ORDER BY, two uses that selected different columns returned parts of different rows.

**Cause.** The workers break ties by a job's result columns, and an outer projection was inlined into a job that already had its limit.

**Fix.** A projection that follows a limit first appends the old columns to the order.

Those keys at first put NULLs last, whereas the workers put them first when they break a tie, so two uses could still differ. Both now put them first.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** Such a job also computes and sorts by the columns that the outer query leaves out.
