# The scrub never reached the last files of a worker that restarts

Bug 816, found by an independent model tester who followed up leads.

**How it showed.** A corrupt replica stayed through five runs of 26 s each, although they added up to three passes.

**Cause.** Each process began at the first file.

**Fix.** `scrub-position` in the data folder names the file that was read last, and a pass goes round from there.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** At most two writes of 20 bytes a second, without fsync. A worker that never runs for 20 s plus the time of one file
still scrubs nothing.
