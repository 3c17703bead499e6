# How dbt publishes without transactions

dbt's materializations count on a transaction, and Tidewater has none. So a failure lost [a model's table](bugs/dbt-dropped-before-building.md) or [a seed's rows](bugs/dbt-partial-seed.md).
Only the chosen options were built.

## Seeds

| Option | Verdict |
|---|---|
| One `CREATE OR REPLACE` over all the values | Atomic, but the planner must hold the whole seed |
| A named table on the side | A killed run leaves it, and two runs would mix their rows in it |
| A temporary table, in one script | Chosen. Only its script sees it, and the cluster removes it |

## A model that changes between a table and a view

No statement replaces a table by a view, or the reverse.

| Option | Verdict |
|---|---|
| Let `CREATE OR REPLACE` do so | A mistyped `CREATE OR REPLACE VIEW` could then destroy a table |
| A rename that replaces its target | The only atomic one. It needs new syntax and a new log entry, and is not built |
| Build, drop, rename | A view that reads `{{ this }}` is valid on the side, and unreadable once it has the name. The rows would be gone |
| Build, rename both, read the new one, drop the old one | Chosen. After a failure the old one gets its name back |

A run that is killed between the two renames loses nothing, but leaves the name unused until the next run. The relations are then `NAME__dbt_backup` and `NAME__dbt_tmp`.
The next run first renames the backup back, or an incremental model would start afresh without its history. The gap itself is bug 1026, which is open. One statement that exchanges two names would close it, and was left out as a new feature.

## The exact rules

The manual of 0.4.0 leaves out these details.

An incremental model's table keeps the types of its first run, in which a bare `NULL` becomes an `INT`. A later run fails
if a column's new type could lose something in the old one: more decimal places, a float in a column of integers or
decimals, a `DOUBLE` in a `FLOAT`, or a timestamp in a `DATE`. It also fails at any text for a column of numbers, and at a
value that a float, a `BOOLEAN`, a date or a time would not hold, such as 16777217 in a `FLOAT`. Cast the column in the
model, and run with `--full-refresh` if its type is to change.

A model that fails keeps its old table or view. One that changes between the two is built as `NAME__dbt_tmp`, and takes
the name after the old one has become `NAME__dbt_backup`. If dbt is killed between those renames, the name is unused
until the next run, which first gives it back to the old one.

Each `dbt seed` replaces the whole table in one step, and infers its types anew. It skips blank lines, unless the file has only one column.
A column of numbers that neither
`DECIMAL` nor `DOUBLE` holds needs `column_types`, as do times with nanoseconds. A row may take about 250 KiB. If the seed has the name of a
remembered lake table, it replaces that table's rows, and fails if the table's types would round a value. To accept
the rounding of its `FLOAT` or `DOUBLE` column, give that type in `column_types`. Its text columns get the file's text.
Numbers must be plain: a seed fails if dbt would make one of `1,5`, `1,000`, `50%`, `$5` or `2024_01`. To keep such
text, give its column the type `string`. Times with `Z` or an offset make a `TIMESTAMPTZ` column, and others a `TIMESTAMP_NTZ`.
