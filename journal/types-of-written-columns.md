# Writing a column with the type that it was read with

## The problem

`SELECT * … --output` wrote a Parquet UUID as binary, JSON as text, and a struct as columns named like `address.city`. `table put` flattened structs too.
Nothing said so, and after a partition had been rewritten, pyarrow read NULL for its struct.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Refuse to write a UUID or JSON without a CAST | It would stop every rollup that is keyed by a UUID |
| Add the types to SQL | Every function, the row format and the planner would have to know them, though only the writer cares |
| Let DataFusion carry the metadata of fields | The types in the untyped plan are placeholders, and a job's columns have no metadata |
| Match the result's columns with the input's by name | It misses an alias, and marks `substr(id, 1, 4) AS id` as a UUID |
| Trace each result column through the logical plan | Chosen. It takes one short file, and runs only if an input has such a column |

The original type is a mark on the result's field, which the Parquet writer follows. It also covers BSON, ENUM, FLOAT16 and binary of a fixed length.
The library can write UUID and JSON from Arrow's extension types, but only with a feature that the project does not enable, and not the others.

A struct is refused rather than rebuilt. A scan returns only its fields, and so cannot tell a NULL struct from one whose fields are all NULL.

## What it costs

Spark has no UUID type, so an output for it may now need a CAST. Text that is inserted into a JSON column is not checked to be JSON.
