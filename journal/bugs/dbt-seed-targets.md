# A seed into a Delta table, or with a dot in its alias, was refused

Bug 989, found by an independent model tester of the clients.

**How it showed.** `dbt seed` said that a lake table cannot be replaced, or that a temporary table cannot be in a schema.

**Cause.** [The atomic seed](../dbt-publication.md) always used `CREATE OR REPLACE`, and named its temporary table after the alias.

**Fix.** The temporary table has a fixed name. A remembered table gets `INSERT OVERWRITE`, which is one commit too. Its types stay, so values that they would round are refused first.

**Test.** `a_dbt_seed_replaces_the_rows_of_a_remembered_delta_table` and `a_dbt_seed_may_have_long_rows_and_a_dot_in_its_alias` in `tools/reproductions/connectors.py`.

**Cost.** One more query for each seed.
