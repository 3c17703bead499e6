# A worker whose disk hung ignored SIGTERM

Bug 106 of the audit of `bdc434ae`.

**How it showed.** With a grace period of 2 s, the worker still ran 8 s after SIGTERM, and after a second one. Only SIGKILL ended it.

**Cause.** The main thread removed the crash note and the runs after the code that watches for signals had ended.

**Fix.** Another thread does all work on the disk at exit, while the main one watches for signals. A worker that stops waits 0.4 s for it,
because the next start removes those files anyway. One that was drained, was removed or has diverged must record that, so it waits until it
is done or gets a signal, and in the second case exits with an error.

**Test.** `a_worker_whose_disk_hangs_exits_after_sigterm` in `tools/reproductions/operations.py`.

**Cost.** A worker that is stopped while it holds more runs than its disk can delete in 0.4 s leaves the rest until its next start.
