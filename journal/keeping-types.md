# Keeping a value's type

A value's type is more than its Arrow type. It also has Spark's nominal type, a `CHAR` length, a duration's unit, and so on. Bugs 642 to 650 each lost one of
these at a boundary.

| Boundary | Choice | Rejected |
|---|---|---|
| The stored source of a MERGE | Translate its query again, and replace only its rows | Copying the types into the file's schema. Each new property of a value would need copying too |
| Into a column | One cast, whose target is the column's own field with its metadata | A marker for each kind of column, as before |
| Into a cluster table | The planner records declared types in the result's schema | Passing them beside the rows, which only an upload did |
| Into a struct or an array | Store the part in Spark's type | Nested nominal types. They would keep 38 digits, but every function of arrays would have to pass them on |
| `AT TIME ZONE` | A `Clock` beside the type says what DuckDB would call the time | Using the nominal type, which reverses `TIMESTAMP '…' AT TIME ZONE`, or the storage type, which depends on the session |

INSERT still matches the fields of structs by position, as it does columns, and as the manual has said.
