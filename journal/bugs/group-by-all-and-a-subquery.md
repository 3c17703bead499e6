# `GROUP BY ALL` left out a correlated subquery

Bug 308, found by comparing statements with Spark and DuckDB.

**How it showed.** `GROUP BY ALL` was refused if an item read its columns only inside a subquery.

**Cause.** The search for the columns of an item skipped subqueries, so the item was taken for a constant.

**Fix.** Such an item is a key, unless all those columns are keys themselves.

**Test.** `aggregates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
