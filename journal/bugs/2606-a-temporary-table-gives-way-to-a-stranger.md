# A change of a temporary table gave way to another client's MERGE

Bug 2606, found by an independent model tester of the core.

**How it showed.** An UPDATE of a private table started again 200 times, and exited with 1, while a MERGE into a lake table ran.

**Cause.** A swap gives way to an older statement on the same table. Neither statement named a cluster table, and two absent names counted as the same.

**Fix.** A statement without such a name has no rival.

**Test.** `a_statement_without_a_lasting_table_gives_way_to_nobody` in `crates/control/control/tests/scenarios/swaps.rs`.
