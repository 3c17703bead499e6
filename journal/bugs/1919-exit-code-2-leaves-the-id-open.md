# A request was published after it had exited with 2

Bug 1919, found by an independent model tester's record of requests.

**How it showed.** One attempt at `CREATE TABLE` exited with 2 because the table existed. That was dropped, and a paused twin then created it. Another raced a `CREATE SCHEMA`.

**Cause.** Exit code 2 closes nothing, so that bad SQL spends no id. But it was also given for refusals that depend on the moment.

**Fix.** Such a refusal carries a cause that says so, and with a request id it exits with 4. That covers an input that cannot be opened, a missing table or schema, a name or a folder in use, and a lake table's refusal of the rows or of the commit. Closing the id was rejected, since input that is an hour late would then need a new id. Taking every refusal after parsing for a passing one was rejected too, since an unknown column must still stop a scheduler.

**Test.** `a_refusal_whose_cause_can_go_away_leaves_its_id_open_and_says_so` in `tools/reproductions/records.py`.

**Cost.** A misspelt path or table now makes a scheduler retry. An unknown column still counts as bad SQL, although a later ALTER could add it.

**More of it (3200).** A later tester showed 14 more such refusals. Those for the columns or settings of an existing output or lake table, for an empty file, and for a name that is a view now exit with 4 too. An INSERT into a view also
said that views were nested too deep.

**What stays** is a name or a count of columns that the planner refuses, with an expected failure in `tools/reproductions/retry_limits.py`. A misspelt column and one that is added tomorrow give the same refusal today, so there are three choices.

| Choice | Outcome |
|---|---|
| Exit with 4 | All bad SQL but syntax errors is retried, and released scripts that alert on 2 stop alerting |
| Close the id for that text | An operator who adds the column and repeats the command is refused, and must take a new id, which is the step that can double rows |
| **Exit with 2, and leave the id open** | Chosen. Nothing ran, and no attempt publishes twice if the id is kept, as the table of exit codes now says |
