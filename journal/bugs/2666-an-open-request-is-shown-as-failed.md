# A request whose id was open was shown as failed

Bug 2666, found by an independent model tester of the operator's tools.

**How it showed.** A MERGE's client died, and its first job then failed. For 15 s `job list` said `failed`, and a retry then changed the table.

**Cause.** A failed job was shown as failed whatever its statement said.

**Fix.** The state is the statement's whenever there is one. `job_state` still has the job's.

**Test.** `a_request_whose_id_is_open_is_not_shown_as_failed` in `tools/reproductions/records.py`.
