# A Delta table whose path had a percent escape could not be read

Bug 155, found while checking the fixes for 0.2.1.

**How it showed.** After a table was created in `a%20b`, every command failed on a missing file in `a b`. If that folder held a table, its log was read instead.

**Cause.** The kernel's default engine puts listed paths into URLs without escaping them, and decodes those URLs to read.

**Fix.** For a path with `%`, each listed URL takes its folders from the URL that was listed. A backslash in the path is refused.

**Test.** `a_delta_table_may_have_a_percent_escape_in_its_path` in `crates/programs/cli/tests/storage/publishing.rs`, and
`a_delta_table_is_not_read_from_another_folders_log` in `tools/reproductions/security.py`.

**Cost.** None.
