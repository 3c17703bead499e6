# A collation in an unsampled file was ignored

Bug 787, found by an independent model tester of the known issues.

**How it showed.** `Oslo` and `OSLO` were two groups.

**Cause.** Only the client looked for collations.

**Fix.** A scan of strings checks its file, if the client has left some unchecked.

**Test.** `a_collation_in_a_file_outside_the_sample_is_not_ignored` in `tools/reproductions/files.py`.

**Cost.** One more pass over each footer of such a table.
