# A retry created a removed table again

Bug 2721, found by an independent model tester of request records and late deliveries.

**How it showed.** The client of CREATE TABLE AS was killed after its commit, and the table's folder was removed. The retry created the table again, from newer input.

**Cause.** The request's record names a write by its table's UUID. A new table has none, so every creation had the same name, and passed for the first.

**Fix.** A creation is named by its data folder. A retry joins it only while that folder is there, and keeps the name. Moving the name to its own folder would have refused
every later attempt if this one failed and removed its files.

**What remains.** A catalog may choose another location for each attempt. Then a retry goes on, since refusing would fail every
creation that was killed before its commit. So does one whose Iceberg table another engine has dropped without deleting its files.

**Test.** `a_retry_does_not_create_its_removed_table_again` in `tools/reproductions/records.py`.

**Cost.** Such a retry makes one more listing and one more entry in the log.

**A creation without rows, fixed later.** It had no data folder to miss. With a request id it now keeps an empty one until its commit. One whose client dies in between leaves that folder
behind. `a_retry_does_not_create_its_removed_empty_table_again` in `tools/reproductions/records.py` shows it.
