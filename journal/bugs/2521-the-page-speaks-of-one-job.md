# The page spoke of one job as if it were the statement

Bugs 2521, 2522 and 2523, found by an independent model tester of the web page.

**How it showed.** A MERGE showed "Workers lost 0" after a loss in an earlier job, was "computed, but not confirmed" after it had failed, and "All is well" although its deadline had no estimate. A job's redone tasks exceeded the sum of its stages'.

**Cause.** Each figure came from the statement's last job alone. A stage's count of redone tasks ends with its leader, while the job's is in the log.

**Fix.** Losses are summed over the statement's jobs, and the result follows the statement's state. A deadline without an estimate is the page's headline, and a warning after 10 s. The stages' counts are still not logged, so the page says how many redone tasks they lack.

**Test.** `the_page_speaks_of_the_whole_statement` in `crates/programs/cli/tests/monitoring/outcomes.py`.
