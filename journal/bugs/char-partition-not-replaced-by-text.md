# Text did not replace the partition of a `CHAR(n)`

Bug 1131, found while checking the fix of bug 1102, which caused it. No release had it.

**How it showed.** `'a'` got a folder beside `c=a  `, and queries read both as one partition.

**Cause.** That fix records a partition column's `CHAR(n)` in each file's Arrow schema, so that readers pad it. A replacement still matched folders by the result's own type.

**Fix.** The result's partition column takes the type that the folder's files declare.

**What failed.** Dropping the padding from the folders' names was weighed for bug 1102. A join with the table that was exported would then have found no rows.

**Test.** `text_replaces_the_partition_of_a_char` in `tools/reproductions/replacing.py`.

**Cost.** None.
