# Alerts and pages that said more than was known

Bugs 1530 to 1533, found by a model tester of the page.

**1530.** Any commit to a cluster table ended its alert, even that of a DELETE of no rows. From format 14 on, an insert or a change of no rows ends only the alert of its own request, as in a lake table.

**1531.** A job's page said "Nothing was lost" under the headline of its whole statement. It now speaks of that job, and links the statement's other jobs that lost work.

**1532.** An alert has no state, so the page called every one a failure. It now takes the state from the statement, says "not confirmed" unless that is known to have failed, and gives the safe next step.
A field in the alert would outlast the statement's record, but a forgotten failure that is called unconfirmed misleads nobody.

**1533.** The warning needed a job without an estimate, and an estimate leaves out the time that the job has waited. After half of its time, a job is now judged by its pace as well.
A missed deadline is derived by the page, so there was nothing to dismiss. The catalog now keeps the last 256 dismissed statements.

**Tests.** `a_change_of_no_rows_leaves_the_alert_of_a_cluster_table` in `tools/reproductions/monitoring.py`, and `crates/programs/cli/tests/monitoring/outcomes.py`, which draws the page for 1531, 1532 and the warning from a real job with edited figures.
