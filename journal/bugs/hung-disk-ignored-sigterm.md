# A worker whose disk hung ignored SIGTERM

Bug 106 of the audit of `bdc434ae`.

**How it showed.** With a grace period of 2 s, the worker still ran 8 s after SIGTERM, and after a second one. Only SIGKILL ended it.

**Cause.** The main thread removed the crash note and the runs after the code that watches for signals had ended.

**Fix.** Another thread does all work on the disk at exit, while the main one watches for signals. A worker that stops waits 0.4 s for it,
because the next start removes those files anyway. One that was drained, was removed or has diverged must record that, so it waits until it
is done, or for 0.4 s after a signal. Only if the disk has not answered by then does it exit with an error.

**A signal undid a drain** (bug 172). At first a signal ended that wait at once. A drained worker that was stopped while it removed its runs exited with 1,
and its folder did not record that it had left. It now records that before it removes the runs.

**Test.** `a_worker_whose_disk_hangs_exits_after_sigterm` and `a_signal_does_not_undo_the_departure_of_a_drained_worker` in `tools/reproductions/operations.py`.

**Cost.** A worker that is stopped while it holds more runs than its disk can delete in 0.4 s leaves the rest until its next start.

**The kernel can still hold the process.** Linux does not end a thread whose request a FUSE server has read and not answered, and a process ends with its last thread. With
a server that hung while it answered, the worker finished its shutdown and one thread stayed in `request_wait_answer`, in both of two trials. SIGKILL did not end it either,
so no code in the worker can. Where the server was stopped between requests, 70 workers of 70 exited under load. That is the likely cause of the one late exit in
[seed 270509](../promise-checks.md), whose threads were not recorded. The case that follows the test above is expected to fail.

Seed 271105 had another such exit. The episode `hung-disk` pauses the worker while it stops the server, but resumes it without waiting for that stop, so on a busy machine the server
can still read a request. With those steps on a single worker, 7 of 37 stayed in `request_wait_answer`, even after SIGKILL. When the stop was awaited, all 42 exited with 0. The episode is unchanged.
