# Other users could read a result that Spark staged

Bug 859. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** With executors, a result in `stagingDir` had the umask's modes.

**Cause.** Executors may run as another user, so the folder was left open.

**Fix.** The job's folder has the mode 711. The result is written in a private subfolder, and then moved to a random name. Writing straight to that name would show it in the process list.

**Test.** The case with `Bug: 859` in `tools/reproductions/access.py`.

**Cost.** One rename. Workers of another user cannot write the result themselves.
