# What the manual admits about lake tables

An independent model listed each place where the manual admits a wrong result, a loss or a leak under default settings. These are those about lake tables. The verdicts were reasoned, unless they name a bug.

| The manual said | Verdict |
|---|---|
| Deleted rows stay until VACUUM, and a dropped Iceberg table's files stay | That is the formats' meaning. Older versions must stay readable for the retention, and a DROP without PURGE deletes nothing in Spark either |
| Values of erased rows stay in Delta's log and in Iceberg's metadata | These are partition values and column bounds, which the formats put there. A commit is immutable, and the log has [a retention of its own](vacuum-by-proof.md#a-restore-by-another-engine). A table can turn the bounds off with `delta.dataSkippingNumIndexedCols` or `write.metadata.metrics.…`. What was ours is [fixed](bugs/2089-vacuum-leaves-erased-rows.md) |
| A replacement that does not read its table replaces a concurrent commit | That is the serial order in which it comes last, and is what it asks for. The commit stays in the history |
| Another writer's commit that has lost lines is not noticed | [Fixed where anything counts them](bugs/1916-cut-commits-of-other-engines.md) |
| Pruning of converted Delta files assumes that clocks agreed within a day | It stays. It takes a table that `deltalake` converted, a clock that was a day off, and a file whose footer has the same false string bounds as the log. The only other choice is never to prune by strings once commit 0 is gone, which is every table older than a month |
| An equality delete of a NULL field deletes rows that Spark keeps | The specification says that a NULL there matches as `IS NULL` does, which is true for a field of a NULL struct |
| Both values of `partition_times` have a risk | Neither is a default. The statement is refused until its user chooses, now [also for an old Spark's empty table](bugs/1332-inserted-rows-survive-a-legacy-overwrite.md) |
| A table whose metadata cannot be listed is read as a plain folder | [Fixed](bugs/2250-refused-listing-hides-a-table.md) for the table's own path. A folder within a table is still read if a policy denies listing the folders above it, since that is how every user with one allowed prefix reads. Any other refusal now fails |
| A table whose data lies outside its root is read as a plain folder | Only if its user names that data folder, in which nothing points to the table |
