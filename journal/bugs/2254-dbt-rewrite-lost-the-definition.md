# A change of columns lost a table's partitions and comments

Bug 2254, found by an independent model tester of the connectors.

**How it showed.** A remembered Delta table lost its partitions, comments, NOT NULL and properties when its model dropped a column.

**Cause.** The rewrite was a `CREATE OR REPLACE` with only the model's clauses.

**Fix.** The rewrite has the reserved property `tidewater.keepDefinition`, with which a replacement changes only columns and rows. It refuses to drop a column that partitions, sorts or identifies rows. [The design](../dbt-increments.md) has the options.

**Test.** `a_change_of_columns_keeps_the_rest_of_a_tables_definition` in `tools/reproductions/dbt_columns.py`.

**Cost.** A cluster table with a `VARCHAR(n)` or a `CHAR(n)` is refused, since nothing would hold the new rows to that length.
