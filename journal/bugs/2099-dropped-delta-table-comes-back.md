# A dropped Delta table came back

Bugs 2099 and 2043, found by independent model testers of lake tables and of the record of requests.

**How it showed.** After Spark's VACUUM the table was back and empty, so `CREATE TABLE IF NOT EXISTS … AS` loaded nothing. An export that was running during the DROP brought it back with only its own rows.

**Cause.** A table counted as dropped only while the DROP was its last commit. An export asked that when it began, and not when it committed.

**Fix.** The mark holds until CREATE or RESTORE removes it, and an export checks it on the version that it commits to.

We considered hiding the table whatever other engines do. But they see an empty table and may load it, and the next CREATE would then take over or remove confirmed rows. So a commit
that adds a file ends the drop. That also keeps the tables in which 0.4.0 left a stale mark visible, and a clone's mark is ignored, since its own log did not set it.

**Test.** The three cases about dropped tables in `tools/reproductions/lake_definitions.py`.

**Cost.** Opening a table that has the mark replays its log once more, and for an empty one reads the commits since the DROP.
