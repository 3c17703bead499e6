# Nested date macros of dbt were too long

Bug 3235, found by an independent model tester.

**How it showed.** `dateadd` inside `last_day` inside `dateadd` compiled to 246 KB, and was refused.

**Cause.** `dateadd` and `datediff` repeat their arguments many times, so the length grew exponentially, and each copy of a subquery ran.

**Fix.** A subquery, or arguments of over 200 characters, are bound once by `transform`.

**Test.** `dbts_date_macros_can_be_nested` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
