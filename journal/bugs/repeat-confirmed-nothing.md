# A repeated statement that found nothing to do confirmed nothing

Bug 1001, found by an independent model tester of the fixes for old disks.

**How it showed.** `CREATE TABLE IF NOT EXISTS` exited with 4, and with 0 when repeated. `recover` then lacked the table. Drops,
renames and views did likewise.

**Cause.** The repeat saw the unconfirmed work of the first try, and skipped the confirmation.

**Fix.** Such a statement confirms what it has seen.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** One empty log entry. It exits with 4 while no second machine can be reached.
