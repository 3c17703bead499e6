# A saved table gained a column from the name of the temporary folder

Bug 287, found while checking the fixes for 0.2.1.

**How it showed.** With `TMPDIR=/scratch/job=7`, `CREATE TABLE t AS SELECT 1 AS k` stored the columns `k` and `job`.

**Cause.** Rows from the client's part pass through a temporary file, which was opened like a user's table, with Hive-style partitions.

**Fix.** The file is named in a list of files, in which the names of folders mean nothing.

**Test.** `the_name_of_the_temporary_folder_adds_no_column_to_a_table` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** None.
