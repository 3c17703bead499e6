# A worker died of SIGXFSZ at its limit on the size of a file

Bug 169, found while checking the fixes for 0.2.1.

**How it showed.** A worker under `ulimit -f` was ended by signal 25 when it stored a replica or started an executor.

**Cause.** The kernel sends that signal with the error, and by default it ends the process.

**Fix.** Every command ignores the signal, so the write fails with "File too large", and is handled like any other failed write.

**Test.** `a_worker_survives_its_limit_on_file_size` in `tools/reproductions/operations.py`.

**Cost.** None.
