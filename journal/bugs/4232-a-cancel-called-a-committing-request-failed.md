# `job cancel` calls a request failed while another attempt commits it

Bug 4232, **open,** found by an independent model tester's record of requests.

**How it shows.** One attempt has sent its commit to an Iceberg catalog, and a twin runs a job. In about every second try, `job cancel --request-id` gives the state `failed`, and the change then commits.

**Cause,** as the tester read it. The request is publishing, so it cannot be cancelled. The command then picks the open attempt with the lower id, cancels its job, and reports that job's failure as the request's.

**No fix was tried,** for lack of time before the release. The command should report the request's own state after it has cancelled a job that is only one of its steps.

**Test.** `a_cancel_does_not_call_a_request_failed_while_another_attempt_commits` in `tools/reproductions/slow_cancels.py` is expected to fail. It depends on chance and timing, so it is among the long cases.
