# A new seed was rounded

Bug 901, found by an independent model tester of the clients and connectors.

**How it showed.** Beside 0.5, the number 3.2e-30 was stored as 0.

**Cause.** `agate.MaxPrecision` stops at 28 digits. agate also rounds each number to 28 digits as it reads it.

**Fix.** The adapter reads the file with unlimited precision, and counts the digits itself. It takes BIGINT, DECIMAL or DOUBLE, whichever first gives every number back, and otherwise refuses.

**Test.** `a_new_dbt_seed_keeps_its_digits` and `a_dbt_seed_is_stored_exactly_or_not_at_all` in `tools/reproductions/connectors.py`.

**Cost.** A column that no type holds needs `column_types`.
