# A busy gateway held more memory than documented

Bug 173, found while checking the fixes for 0.2.1.

**How it showed.** After some hundred reads of a few MiB each, two at a time, a gateway held about 170 MiB, where the documents allow 130.

**Cause.** A download runs on any thread of a pool. By default glibc gives each thread an arena of its own, up to eight for each core, and raises the
amount of free memory that each may keep. Workers and executors limit both, and the gateway did not.

**Fix.** The gateway has four arenas, and each keeps at most 4 MiB free at its top.

**Test.** `a_gateway_stays_near_its_documented_size_after_many_queries` in `tools/reproductions/history_cases.py`.

**Cost.** Threads share arenas, and a buffer of 2 MiB or more is usually mapped anew each time. In single runs of 45 s on a busy machine, the rate of queries did not
fall. The peak fell from 148 to 46 MiB with two readers, and from 404 to 71 MiB with 16.
