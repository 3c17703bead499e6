# A removed worker could not restart after its program was replaced

Bug 812, found by an independent model tester of membership.

**How it showed.** It deleted its log, and exited with "No such file or directory".

**Cause.** It looked up its own path only then, when that ended in " (deleted)".

**Fix.** It uses the path that it had at its start.

**Test.** `a_removed_worker_rejoins_although_its_program_was_installed_again` in `tools/reproductions/leaving.py`.

**Cost.** It then runs the newly installed program, as after any restart.

**Rejected.** Executing `/proc/self/exe` would rename the process to `exe`.
