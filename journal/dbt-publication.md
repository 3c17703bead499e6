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
The next run first renames the backup back, or an incremental model would start afresh without its history. The gap itself is bug 1026, which is open.
