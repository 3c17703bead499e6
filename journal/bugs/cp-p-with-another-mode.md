# `cp -p` with another mode mixed two versions of a file

Bug 789, found by an independent model tester of the known issues.

**How it showed.** A sum had rows of both versions, with exit 0.

**Cause.** A new mode, owner or number of links excused any new change time.

**Fix.** Nothing but the bytes [excuses one](../file-stamps.md).

**Test.** `a_job_does_not_mix_two_versions_of_a_file_that_cp_p_overwrites` in `tools/reproductions/files.py`. The unit test that expected a new link to excuse a change time went with that rule.

**Cost.** `chmod` or `cp -al` beside a job now restarts its statement. One that cannot restart [fails if its input is large](touched-input-spent-a-request-id.md).

**What was rejected.** Excusing only new links would still let a backup hide a later write. The access time, which `cp -p` also sets, changes with the next read.
