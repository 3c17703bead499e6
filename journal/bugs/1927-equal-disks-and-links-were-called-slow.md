# Equal disks and links were called slow

Bug 1927, found by long nights, and the nights on 66 machines.

**How it showed.** Five machines' disks were called slow in twelve nights without a slow machine, at 12 to 24% of the others. Equal links of 2 to 3 Mbit/s were too.

**Cause.** One trial of half a second judged a disk, which a flush or a neighbour can outlast. Links that slow deliver in bursts that are further apart.

**Fix.** A disk takes two trials, one right after the other. Waiting for its symptom in between missed the simulator's bound of 4 s in one seed. A link takes six if the controls' own links are under 4 Mbit/s. A probe may always move 1 MiB/s, so that the controls show that. A third trial for a worker above an eighth of the others' rate was built, and undone: in the simulator a machine at a fifth then missed the bound of 4 s.

**Test.** `a_disk_that_stalls_for_one_trial_is_not_slow` and `among_slow_links_a_verdict_takes_more_trials` in `crates/control/control/src/leader/slow/tests.rs`.

**Cost.** A slow disk is found about half a second later. A stall of well over a second still gets a verdict, which two good probes lift.
