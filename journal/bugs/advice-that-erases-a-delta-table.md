# Following a refusal's advice erased a Delta table's other days

Bug 697, found by an independent model tester who followed the manual as a user.

**How it showed.** `--partition-by day --replace-partitions` on a table without partitions was told to leave out `--partition-by`. That command
replaces every row.

**Cause.** The advice was written for an append, and given for a replacement too.

**Fix.** A replacement is told what the flag would replace, and is sent to `INSERT OVERWRITE … PARTITION`.

**Test.** `the_advice_on_other_partitions_does_not_erase_the_other_days` in `tools/reproductions`.

**Cost.** None.
