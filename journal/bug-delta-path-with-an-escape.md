# A Delta table with an escape in its path was read from another folder's log

Found while checking the fixes for 0.2.1.

**How it showed.** A table in a folder `x%41` failed with "File not found". If there was a table `xA` beside it, that one's commits were
replayed instead, and the answer was wrong.

**Cause.** The kernel makes the URL of a listed file from its literal path without escaping it, and later unescapes it.

**Fix.** A table whose path would be changed by that is refused, for reading and for writing. No such table could be read before.

**Test.** `a_delta_table_is_not_read_from_another_folders_log` in `tools/reproductions/security.py`.

**Cost.** A Delta table can no longer be created at such a path. Escapes in the folders of partitions are not affected.
