# A client that lost a race in an Iceberg catalog, and was killed, could never retry

Found by the full tests, in one of three runs. [The fix of 3203 for Iceberg](3203-a-retry-changed-a-restored-table.md) caused it, and no release had it.

**How it showed.** Among four writers that are killed at random, one request exited with 4 for good, and named a metadata file that has its id.

**Cause.** A catalog writes a commit's metadata file before it swaps its pointer, and may leave the file if the swap loses. The fix took every such file for a commit that had been undone.
We knew that the two look alike, and guessed wrongly that a kill at that moment is rare enough.

**Fix.** A file counts only if its version is beyond the table's, which a loser's never is for long, or if another commit was built on it, which proves that it won. An independent model reader supplied the second rule.

**Cost. This opens part of 3203 and [4130](4130-abandoned-commits-that-were-missed.md) again.** After older metadata is registered, a retry whose commit was the last one undone is refused only until the table has reached that commit's version.
Their cases with later commits are now the expected failure `a_retry_does_not_undo_the_commits_that_followed_the_registration`. That reader noted that TRUNCATE and the moved folder lost their later INSERT, and have no expected failure of their own.

**What is left to try.** A winner's file is written within moments of the loser's, and a commit after a registration much later. Both times are the catalog's own, so comparing them would refuse most real cases again.
A sure fix needs the request's record to say that the catalog has accepted its commit, which a killed client cannot write.

**Test.** `concurrent_and_killed_writers_of_an_iceberg_table_each_count_once`, unchanged, which shows it only by chance.
