# `dbt.datediff` counted whole units

Bug 863, found by an independent model tester of the clients and connectors.

**How it showed.** From 17:00 to 09:00 on the next day was 0 days, and dbt's other adapters give 1.

**Cause.** dbt's default macro has the form of Spark's function.

**Fix.** The adapter's macro uses DuckDB's form, which counts boundaries. That form counts whole weeks, so for weeks both times are first truncated to Monday.

**Test.** `dbts_datediff_counts_the_boundaries_that_are_crossed` in `tools/reproductions/connectors.py`.

**Cost.** None.
