# A paused client denied the folder that `job wait` had published

Bug 714, found by an independent model tester of the operator's tools.

**How it showed.** It exited with 1, and advised running the statement again.

**Cause.** A plain export without a request id leaves no receipt.

**Fix.** The client recognizes its job's own files in the folder, by their names.

**Test.** `a_paused_client_does_not_deny_the_folder_that_job_wait_has_published` in `tools/reproductions`.

**Cost.** None. A further `job wait` for that folder is still refused, but says that the job has been delivered there, and no longer advises removing it.

**What did not work.** A receipt in every folder was rejected, since users' listings of plain exports would change.
