# An output that cannot be renamed over fails only after the job

Bug 522. It is open.

**How it shows.** The output is a link to a missing folder, or it or a partition to replace is a bind mount from the same file system, or lies in a lower layer of an overlay without `redirect_dir`.
The job runs, and the export then exits with 1 and the system's bare error, such as "Device or resource busy". The rows of the output are unchanged.
For the same reason, an abandoned staging folder in such a lower layer is not removed.

**Cause.** The check before the job only compares the devices of the output and its parent.

**Why it is not fixed.** No attempt has been made. It costs only the job's time.

**Test.** The case of bug 522 in `tools/reproductions/output.py`, which is expected to fail.

**Cost.** None, as nothing has changed.
