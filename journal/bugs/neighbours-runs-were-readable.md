# A job could read the runs of another worker on its machine

Bug 154, found while checking the fixes for 0.2.1.

**How it showed.** With `--allow-path /`, or on loopback without that flag, a holder of `client.pem` could name a file under `runs/` of a
neighbouring worker as a table. It could also read a process's unnamed files, such as spills, through `/proc/PID/fd`.

**Cause.** A worker denied only its own folder of runs.

**Fix.** A worker denies the folder `runs` of every data folder, which it knows by its marker. It also denies `/proc`, and files without a
name that are reached through it.

**Test.** `a_job_cannot_read_what_other_processes_hold` in `tools/reproductions/security.py`.

**Cost.** A deleted file or a `memfd` can no longer be a job's input under the name `/proc/PID/fd/N`.
