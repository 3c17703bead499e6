# `SET n = DEFAULT` was refused

Bug 1214, found by an independent model tester, in [the check of short queries](../sql-check-short-queries.md).

**How it showed.** It said that there is no column `DEFAULT`.

**Cause.** The parser reads the word as a name.

**Fix.** In UPDATE and MERGE it is NULL, unless a column has that name. A lake table that has defaults refuses it, as it does an insert that leaves a column out.

**Test.** `refusals` in `crates/programs/cli/tests/slt`. `set_to_default_does_not_store_null_in_place_of_a_default` in `tools/reproductions/conversions.py`.

**Cost.** None.
