# A worker could not restart on a disk that another program had filled

Bug 817, found by an independent model tester who followed up leads.

**How it showed.** After SIGTERM every worker exited with 1, so no table could be dropped to make room.

**Cause.** The exit removed `runs/`, and the start had no room to create it.

**Fix.** The exit empties that folder and keeps it.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** None. The first start after a clean exit of 0.3.0 still needs room for one folder.
