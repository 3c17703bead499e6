# A paused client exits with 1 although another has finished its request

Bug 235, which is open. It was found by [the history checker](promise-checks.md) with seed 271304. 0.2.0 has it too.

**How it showed.** Two clients sent the same request id for a statement of two jobs. One was paused for 18 s during the first job, and the other published the result. The paused one then
exited with 1, which promise 5.3 reserves for a request that has published nothing. The request published only once, and a further retry exits with 0.

**Cause.** The paused client had lost its lease on the first job's result, and could not read it. It did not ask whether the request had succeeded meanwhile.

**Fix.** None has been tried. The client could look the request up again before it reports such a failure.

**Test.** `a_paused_client_reports_no_failure_once_another_has_finished_its_request` in `tools/reproductions/history_cases.py`. It is listed as racy, because the pause must fall within the first job.

**Cost.** None.
