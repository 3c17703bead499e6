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
