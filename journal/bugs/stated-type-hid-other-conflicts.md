# The option `types` hid the conflicts of other columns

Bug 303, found while checking the fixes for 0.2.1.

**How it showed.** With `#schema_files=1&types=n:BIGINT`, another file's instants were read into a column `v` of local times. Without `types`, or with `schema_files=all`, the query failed.

**Cause.** One flag told the workers that the table's types were declared, and it applied to every column.

**Fix.** If some files are unchecked, the client names the stated columns in `stated_columns`, as it does for text files. A worker lets only those override a file's type.

**Test.** `a_stated_type_settles_no_conflict_of_another_column` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** No encoding changes. The conflict is found only if both the client and the worker have this fix.
