# One rule for excluding a worker

**The problem.** A job had five tables of evidence, for failed attempts, refused connections, lost runs, faulty readers and timeouts. Each had its own threshold, its own way to choose
between the two ends of a link, and its own protection against a fault that all workers share. Each new fault had added a condition to one of them.

**The rule** is in `scheduler/src/exclusion/blame.rs`. There is one list of incidents, each with a caller and perhaps a peer. A worker is to blame once its weight in one of those roles
is a fixed amount above twice the median. The role says whether its runs are still read. A symptom has only a weight, a grace period, and whether overload can cause it.

| Tried | Result |
|---|---|
| One weight for each worker, whatever its role | Rejected on paper. With 15 faulty holders among 31 workers, the healthy readers raise the median so far that no holder stands out |
| A median for each role, over all workers | Excluded more than two healthy readers with 15 of 31 faulty. A stage's few readers meet every faulty holder, while most workers have read nothing |
| **The callers' median over those that have called** | Passes every test of exclusions, unchanged |

**Readmission.** With most links broken for good, `a_long_job_ends_although_most_links_stay_broken` took 10,296 s for one case, and passed its bound of 10,900 s for the other. The job readmitted workers because under half were
left, and each of them got a sound one excluded. Now, if a worker that was readmitted early is to blame again, no other is readmitted early for as long as it must stay out: 8,438 and 6,996 s.
Ten times that pause gave 4,214 and 4,154 s. We kept the shorter one, because a job whose faults do pass should get its workers back soon.

**Splits whose holders are all excluded.** Seed 23 of `many_lasting_broken_links_are_found_together` later took 304 s, against its limit of 300. One map task failed on reader after reader, at 18 s each.
A task that has failed so is now raced on other workers without waiting for a local one. [An earlier trial](readmitting-workers.md) of that idea gained little, because another cause was larger then.

**What stays apart.** Slowness and repeated restarts are judged by the leader, because they outlast a job.

**What changes for users.** A fault that most workers share now excludes none of them. It used to exclude half.
