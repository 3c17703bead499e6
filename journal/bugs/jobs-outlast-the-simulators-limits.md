# Some jobs outlast the simulator's limits

Bug 1157, found by a model fixer in seeds [beyond those that the tests run](../leads-members.md#seeds-that-passed-because-their-draws-changed). It is open.

**How it showed.** Five of 6,500 seeds exceeded their limit of 300 s. In seed 338 of `many_lasting_broken_links_are_found_together`, 49 of 100 workers and then two leaders had broken links.
Most attempts failed for five minutes, and two jobs ended after 24 failures to read one file. That took 390 s.

The others are of `copies_of_runs_keep_every_promise`. With the limit raised for one trial, each ended and kept every other promise:

| Seed | Workers | Virtual seconds | Without faults |
|---|---|---|---|
| 4167 | 3 | 398 | 55 |
| 5623 | 7 | 366 | 47 |
| 5895 | 6 | 610 | 52 |
| 6223 | 7 | 352 | 89 |

So none is a hang, and all are within the shortest time that is promised, which is three times the limit. Without faults a seed draws other jobs, so the last column is only a guide.

**Cause.** All four have graphs of stages, reduce-side merges and oversize tasks on a small cluster that loses workers. They ran some tasks up to eleven times, which was taken for recomputation. It is passes.
Two late seeds of 450 with those traits were traced. In both, the late job was submitted about 20 s *after* the only loss, so it lost nothing. It has 19 or 25 stages, and two slots that were never idle for 3 s. Its sibling exchanges
all grow at once, and together overflow the two disks that are left after 105 to 115 s. Passes then throw some away, so that about 415 different tasks take about 780 attempts, of which about 130 only find a task oversize.

**Fix.** None. A job that is short of space should finish one exchange before it begins a sibling, which needs another order in the dispatcher. That was not built.

Runs that have all been merged are now deleted before any pass (`runs_that_have_been_merged_give_way_before_any_pass`). In 900 seeds with these traits, that took the attempts in passes from 13,384 to 10,987, and the late seeds
from three to two. It costs a whole map if an owner is then lost. Seed 951 of `copies_of_runs_keep_every_promise` was late once. Later commits changed its draws, so it was not traced. The limits are unchanged, so a change of the draws can bring such a seed into either test.

**Before 0.4.1** most of the random tests ran once more with 70,000,000 added to every seed, and without clusters of 400 or more: about 30,000 simulations. None lost data or answered wrongly, and four were late.
Each was still finishing tasks, and with a higher limit all its jobs succeeded. Two ran in passes, as above. The other two had lost every elastic worker, so that a few members ran jobs of 20 stages or more.
Those members were busy throughout, and 95% of the attempts of the largest jobs were of different tasks, so they had only too much work for the limit.

| Seed | Test | Workers | Ended after | In passes |
|---|---|---|---|---|
| 70000023 | `copies_of_runs_keep_every_promise` | 5 | 402 s | Yes |
| 70000455 | `elastic_workers_come_and_go_and_break_no_promise` | 5 | 507 s | Yes |
| 70001190 | The same | 7 | 593 s | No |
| 70000914 | `a_spill_store_that_fails_and_loses_objects_breaks_no_promise` | 3 | 429 s | No |

**Test.** `expected_failure_graphs_of_stages_end_in_time_on_three_workers_that_lose_one` in `tools/sim/tests/seeds.rs`. A fixed seed would stop showing the bug at the next change of a message.
So the test fixes the four seeds' common traits, under which 2 of the first 300 seeds were late, and searches up to 10,000. No test shows the pattern of seed 338.
