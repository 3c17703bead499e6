# An Iceberg INSERT was applied twice after a lost reply

Bug 696, found by an independent tester of changes to tables.

**How it showed.** The commit got a 504, its snapshot was expired, and the table then listed one file twice.

**Cause.** The absence of the id was taken for proof that the commit had failed.

**Fix.** A commit is sent again only if its sequence number is free, or is another snapshot's. If that snapshot has expired, the outcome is unknown. See [the design](../lake-commits.md).

**Test.** `an_iceberg_insert_whose_reply_is_lost_applies_once` in `tools/reproductions/lake_commits.py`.

**Cost.** Exit code 4 also if it was a rival's snapshot that expired at once.
