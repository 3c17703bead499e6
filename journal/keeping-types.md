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

## Declared types in files

A backup has only files, so a type that only the catalog knew was lost by a restore (bug 910). The Arrow schema of each written file now has it.
A side file was rejected, since `recover` and every reader would need it too. Files must agree on a length or a sum's type, or a plain string beside a
`CHAR` would be padded. One file is enough for a TIMESTAMP, since tables of 0.3.0 have files without the mark.

## Differences that stay

| Lead | Decision |
|---|---|
| `timestampdiff(MINUTE, …)` from 01:30 to the skipped 02:30 in Oslo | Instants and strings give Spark's 120. Timestamps without a zone give 60, where Spark gives 120. The manual promises that the session's zone does not change those, so it lists the difference |
| `CUBE (u.w, w)`, from a fuzzer of names | It has Spark's four sets. DuckDB gave other rows |
