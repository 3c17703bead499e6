# `job dismiss --request-id` missed an attempt without a job

Bug 1027, found by the model that fixed bug 875.

**How it showed.** It said that there was no alert, and the alert stayed.

**Cause.** Such an attempt is listed under a random id, and the command looked only for the request's own.

**Fix.** It dismisses the alerts of every attempt that the cluster lists.

**Test.** `a_request_id_dismisses_the_alert_of_an_attempt_without_a_job` in `tools/reproductions/monitoring.py`.

**Cost.** None.
