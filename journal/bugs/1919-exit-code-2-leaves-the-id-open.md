# A request was published after it had exited with 2

Bug 1919, found by an independent model tester's record of requests.

**How it showed.** One attempt at `CREATE TABLE` exited with 2 because the table existed. That was dropped, and a paused twin then created it. Another raced a `CREATE SCHEMA`.

**Cause.** Exit code 2 closes nothing, so that bad SQL spends no id. But it was also given for refusals that depend on the moment.

**Fix.** Such a refusal carries a cause that says so, and with a request id it exits with 4. That covers an input that cannot be opened, a missing table or schema, a name or a folder in use, and a lake table's refusal of the rows or of the commit. Closing the id was rejected, since input that is an hour late would then need a new id. Taking every refusal after parsing for a passing one was rejected too, since an unknown column must still stop a scheduler.

**Test.** `a_refusal_whose_cause_can_go_away_leaves_its_id_open_and_says_so` in `tools/reproductions/records.py`.

**Cost.** A misspelt path or table now makes a scheduler retry. An unknown column still counts as bad SQL, although a later ALTER could add it.
