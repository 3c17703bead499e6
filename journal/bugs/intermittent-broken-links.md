# Links that broke one after another left a job with one worker

Bug 150, a lead of the audit of `bdc434ae`.

**How it showed.** On 20 workers, with one brief timeout on some link every 20 s, a job that needed under half of its time bound failed at it.

**Cause.** A timeout excludes one end of its link for 10 min, and such exclusions had no limit. They added up, although the links had healed.

**Fix.** While fewer than half of the workers are usable, the oldest of these exclusions ends once it has lasted 1 min. That time doubles whenever the
same worker is excluded again, so a link that stays broken is tried ever more rarely.

**Test.** `links_that_break_one_after_another_leave_a_job_half_of_its_workers` in `crates/control/scheduler/tests/faults/exclusions.rs`.

**Cost.** If most workers really cannot reach each other, a job meets a few more timeouts. A job still fails at its bound if the faults follow the
leader, and replace it more often than a task can end: in the simulator, with an election every 10 s for 90 min.

**A long job still ended up with one worker.** The doubling counted links that had long since healed, so after half an hour no exclusion ended early. With
one timeout a minute on 20 workers, a job that needed 4,000 s failed at its bound of 10,900 s. An exclusion now stops counting once its link has worked
again. The test is `links_that_break_one_after_another_for_hours_leave_a_job_half_of_its_workers`. A link that keeps breaking and healing costs a timeout
every 10 min.

**So did five workers with a timeout every 30 s.** A link cannot be seen to heal while one of its ends is excluded, so long exclusions caused longer ones.
For 10 min after any such link has healed, a job that is short of workers may now end a new exclusion after one minute. The test is
`a_long_job_ends_while_the_links_of_a_few_workers_time_out_in_turn`. The cost is more timeouts if most links stay broken while another keeps healing.
Doubling for each link instead failed jobs whose links stay broken, which `a_long_job_ends_although_most_links_stay_broken` now checks.

**So did four workers with a timeout every 20 s (bug 185).** Each timeout cost a worker for at least a minute, and its runs. A link that times out once is now
[tried again](../retrying-links.md). The test is `a_long_job_ends_while_links_time_out_faster_than_exclusions_end`.
