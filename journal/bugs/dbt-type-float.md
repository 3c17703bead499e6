# `dbt.type_float()` had 32 bits

Bug 1022, found by dbt's own adapter tests.

**How it showed.** 1.2345 differed from the seed's value.

**Cause.** dbt's default is `float`, which has 64 bits in PostgreSQL and 32 here.

**Fix.** The adapter gives `DOUBLE`.

**Test.** `dbts_cross_database_macros_work` in `tools/reproductions/connectors.py`.

**Cost.** None.
