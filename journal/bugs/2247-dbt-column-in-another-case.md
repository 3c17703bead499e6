# A column in another case was added again in every run

Bug 2247, found by an independent model tester of the connectors.

**How it showed.** A source's `Amount` became `amount`, and its table gained `Amount_1`, `Amount_2` and so on.

**Cause.** dbt's `diff_columns` compares names with their case, and the adapter's own macro without.

**Fix.** One function plans a table's columns, in any case. dbt's snapshots had the mistake twice more: every row counted as changed, and the record of a deletion lost that column's value.

**Test.** `dbt_takes_a_column_in_another_case_for_the_same_column` in `tools/reproductions/dbt_columns.py`.

**Cost.** Two more queries with `LIMIT 0` for each snapshot.
