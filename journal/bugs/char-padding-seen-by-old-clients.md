# A client of 0.3.0 saw the padding of a new table's CHAR(n)

Bug 1103, found by an independent model tester of SQL values.

**How it showed.** `DELETE … WHERE c = 'a'` from the old client left the row that a new one had inserted.

**Cause.** An upload padded the column, from the time when a table could not record its length. A rewrite stored what its scan had padded.

**Fix.** Inserts, changes and uploads add no padding, since scans add it. `pad_chars` is deleted.

**What failed.** Trimming in the cast alone changed nothing, because a tiny INSERT is stored by the upload.

**Test.** `both_releases_of_the_client_agree_on_a_char` in `tools/reproductions/passed_values.py`.

**Cost.** None. `CREATE TABLE AS` still stores the padded result of its query, as 0.3.0 did for Spark's files.
