# A repeated creation is taken for a lost race

Bug 1343, found by the model that fixed [bug 1341](created-and-renamed-table-lost-its-files.md), of which it is the rest. **It is closed:** such a creation now exits with 4, and `IF NOT EXISTS` still with 0. The cost is that the loser of an ordinary race gets 4 too. The rest of this page describes 0.3.1.

**How it shows.** A proxy sends an Iceberg creation twice. In between, the table is renamed and another takes its name. The command says that the table exists, and the renamed one has its rows.

**Cause.** The client sees a 409 and another table, exactly as the loser of an ordinary race does.

**Why it is left.** A catalog cannot be asked for a table by its UUID. Calling every such outcome unknown would make one of two concurrent `CREATE TABLE IF NOT EXISTS` exit with 4.

**Test.** `a_repeated_creation_is_not_taken_for_a_lost_race` in `tools/reproductions/lake_commits.py`, which is expected to fail.
