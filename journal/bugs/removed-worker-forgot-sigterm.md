# A removed worker forgot that it had been asked to stop

Bug 822, found by an independent model tester of membership.

**How it showed.** After SIGTERM and SIGCONT it logged that it was stopping, started again, and joined under a new id.

**Cause.** Only signals during the cleanup were remembered.

**Fix.** One flag records a signal for the whole process. Signals are also watched during the last flush.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** None.
