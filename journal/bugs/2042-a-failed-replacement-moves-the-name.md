# A failed replacement left the name on an empty folder

Bug 2042, found by an independent model tester of request ids.

**How it showed.** `CREATE OR REPLACE TABLE t … LOCATION 'new'` exited with 2 while it wrote its rows, and `t` then led to a folder without a log.

**Cause.** The name was given before the rows were written, outside the request's claim and outside the client's record of what it had sent.

**Fix.** The name follows the commit, and no Ctrl-C comes between them. A failure there exits with 4. A retry that finds the commit gives the name, but only if that is free or still leads where the request first saw it, and not once the request has succeeded. Undoing the name after a failure was rejected, since a killed client undoes nothing.

**Test.** `a_table_gets_its_name_only_after_its_commit` in `tools/reproductions/records.py`.

**Cost.** One more log entry with a request id. Without one, a client that is killed between the two steps leaves a table without a name.
