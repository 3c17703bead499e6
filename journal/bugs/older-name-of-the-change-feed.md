# A change feed under its older name was overlooked

Bug 753, found by an independent model tester of lake tables.

**How it showed.** After a DELETE, the feed reported rows that had only been copied.

**Cause.** Only `delta.enableChangeDataFeed` was known.

**Fix.** `delta.enableChangeDataCapture` counts too.

**Test.** `a_change_feed_under_its_older_name_takes_only_inserts` in `tools/reproductions/lakes.py`.

**Cost.** Such a table takes only inserts.
