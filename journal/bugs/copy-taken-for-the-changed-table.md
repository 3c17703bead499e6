# A copy was taken for the table to change

Bug 1061, found by an independent model tester of recorded histories.

**How it showed.** The retry of an INSERT from a copy of its Delta table, or from its `#version`, was refused as another request.

**Cause.** A source with the target's UUID and version was left out of the request's digest. After the commit the versions differed, so the retry counted it.

**Fix.** A source is the target if it has its UUID, is not pinned and, in Delta, has its resolved path. The commit changes none of those.

**Test.** `a_lake_change_from_a_copy_of_its_table_can_be_retried` in `tools/reproductions/request_ids.py`.

**Cost.** An unpinned copy of an Iceberg table counts as that table, so a retry does not notice that the copy has changed.
