# Over 256 small inserts at once were refused

Bug 2604, found by an independent model tester of faults.

**How it showed.** While one disk hung, those beyond 256 exited with 3.

**Cause.** Each is an upload, and only a job waited for room.

**Fix.** The refusal has the cause of a full queue, and an upload waits and asks again.

**Test.** `a_crowd_of_small_inserts_waits_while_one_disk_hangs` in `tools/reproductions/slow_crowds.py`.

**Cost.** A leader of 0.4.0 gives no cause, and so still refuses.
