# A Delta table had the wrong settings after RESTORE, REPLACE or DROP

Bugs 2082, 2083 and 2084, found by an independent model tester of lake tables.

**How it showed.** RESTORE dropped `gc.enabled=false`, and VACUUM then deleted old versions. A table that was created after a DROP had the old one's retention of zero. It also had Spark's old batch numbers, so a
loader that started again wrote nothing.

**Cause.** Only `delta.` properties counted as settings, and a creation in a dropped table's log was treated as a replacement.

**Fix.** `gc.enabled` is a setting. A creation keeps only the settings that say how the log is written, and sets every other engine's transaction to -1, which Spark has for one that it has never seen.
Our own request ids stay. So does the table's id, by which a commit with a lost reply finds its outcome.

**Test.** The cases of these bugs in `tools/reproductions/lake_definitions.py`.

**Cost.** A creation after a DROP reads the log once more.
