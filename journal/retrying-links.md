# Retrying a link before excluding a worker

**The problem.** One timeout excluded one end of its link for ten minutes. The end was chosen when the timeout arrived, so a wrong choice stood as long.
Passing faults used up the workers ([bug 185](bugs/intermittent-broken-links.md)), and with many lasting faults a job found one link every 18 s for 250 s.

| Option | Against |
|---|---|
| End exclusions sooner | Three fixes had done so, and each left a rate of timeouts that defeated it |
| Compute a vertex cover of the broken links from nothing, at each new timeout | Built first. The cover changed from one timeout to the next, and each change cost work |
| **Extend the cover from the workers that are already excluded, and then drop those that it does not need** | The cover is minimal, but not the smallest |

A worker is given up once the links that it would account for have failed twice. A single timeout is only tried again (`scheduler/src/broken_links.rs`).

**Tests.** `a_long_job_ends_while_links_time_out_faster_than_exclusions_end`, and `many_lasting_broken_links_are_found_together` in the simulator. Both failed before.

**Cost.** A link that stays broken costs two timeouts, not one.

**What is left.** The aim was one rule for every exclusion. This one covers only timeouts. Failed attempts, lost runs, slowness and restarts keep their own.
