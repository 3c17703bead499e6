# An open request lost its alert, and `job show` did not know it

Bug 3264, found by an independent model tester.

**How it showed.** After exit 4 and a refused retry, any other write ended the alert. For an INSERT whose input was missing, the advised `job show` found no job.

**Cause.** Any failed attempt settled the alert. An attempt that ends before its first job is listed under an id of its own.

**Fix.** The alert is settled when the id is closed. An id without a job stands for its unconfirmed attempt.

**Test.** `a_request_that_waits_for_its_input_keeps_its_alert_and_is_shown` in `tools/reproductions/monitoring.py`.

**Cost.** None.
