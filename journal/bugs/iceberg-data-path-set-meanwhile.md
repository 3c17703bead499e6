# A commit named its files under a folder that they were not written to

Bug 692, found by an independent tester of changes to tables.

**How it showed.** `write.data.path` was set during an UPDATE, which exited with 0 and left the table unreadable.

**Cause.** Relative paths were resolved against the table as it was reopened for the commit.

**Fix.** They are resolved against the table as it was opened, which the statement now keeps to its end. Delta had the same mistake: files went through a link, and the commit to where that had led at first. Both now use the resolved folder.

**Test.** `a_commit_names_its_files_where_they_were_written` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
