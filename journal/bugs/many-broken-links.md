# Many lasting broken links were found one timeout at a time

Bug 107 of the audit of `bdc434ae`.

**How it showed.** In the simulator, with 100 to 300 workers of which a minority could not reach half of the others, jobs took many times as long, and
some failed at their time bound.

**Cause.** An attempt reports only the first peer that does not answer, after 15 s, and one end of that link was excluded. What was recomputed went to
workers that nobody had tested.

**Fix.** Once a job has met timeouts that no single worker explains, the leader has every worker ping 32 others for 10 s (`link_check.rs`). The job
then excludes a greedy vertex cover of the links that failed. A later timeout starts another round, with another sample. Nothing is remembered for
later jobs, because the links may have healed, so each job pays for one or two rounds.

**Test.** `many_lasting_broken_links_are_found_together` in `tools/sim/tests/seeds.rs`.

**Cost.** Two new messages in format version 11, so it takes effect only after `cluster finalize`. A round opens 32 short connections from each
worker.

**A row that had lost most of its members (bug 147).** Seed 0 of that test later took 373 s, against a limit of 300 s. Exclusions had left one row of the grid with three workers, which ran
its merges for 100 s while the others were idle, because only a row with no member left got remote workers. A row that has lost most of its members now gets them too, once each
slot has over four merges waiting. Those merges read their runs over the network. The seed then took 299 s.

**The test's margin.** The simulator is deterministic, so this test cannot fail only now and then: two processes, on three cores and on four, gave the same times and messages for all 100 seeds.
The slowest is now seed 92 with 250 s. Seed 0 takes 210 s, and seed 96 takes 208 s. A change to the control plane's messages can move any of them.
