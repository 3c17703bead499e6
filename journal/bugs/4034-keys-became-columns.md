# `SELECT *` had columns that no file has

Bugs 4034 and 4035, found by an independent model tester of clients and connectors. 0.4.0 has both.

**How it showed.** A JSON column with both `"timeout"` and `{"code": 5}` gave the table a column `err.code` too, and an object of many keys gave it 256. So did any object under `types=NAME:VARCHAR`.
Parquet files that spell a struct `address` and `Address` gave it `Address.zip`, and its export could not be read. `table put` stored such columns.

**Cause.** A table lists nested fields as columns, so that a scan can read them alone. Whether a column is such a field was worked out later from the type of the column around it, which fails once that is text, has another case, or is overridden by a partition folder.

**Fix.** Inference and the footers know which names the files have only inside others, and now mark those that the types do not show. `*`, DESCRIBE and `table put` leave them out, and their own names still find them.

**What failed.** Treating them like a struct's fields in every way broke `err.code`, since those are reached through their struct, and text has no fields.

**Cost.** Such a key no longer passes through a subquery's or a view's `*`. Name it there.

**Test.** `objects_that_are_read_as_text_add_no_columns` and `a_struct_in_two_spellings_adds_no_column` in `tools/reproductions/mixed_shapes.py`.
