# A restored table forgot a declared TIMESTAMP or CHAR

Bug 910, found by an independent model tester.

**How it showed.** After `table get` and `table put`, instants were local times, and `code = 'a'` saw the padding.

**Cause.** Only the catalog recorded a declared type, and a backup has only files.

**Fix.** The Arrow schema of each written file records it too, and a scan takes it if the files agree. A first version read the mark, but the writer dropped it.

**Test.** `a_restored_table_keeps_its_declared_types` in `tools/reproductions`.

**Cost.** `table get` rewrites the files of such a table. Older backups have no such types, and other engines ignore the mark.
