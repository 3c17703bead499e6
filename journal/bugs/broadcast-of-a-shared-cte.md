# Every executor fetched a tiny file from every task of a shared CTE

Bug 1183, suspected by an independent model tester from reading the code.

**How it showed.** A small CTE with two readers was broadcast straight from the files of all its tasks. On 800 workers that could be the 640,000 tiny transfers which the brief warns of. It was seen only in the stages of a small job.

**Cause.** The planner gathered a build side only if it had to write files for it. A shared CTE has its files already.

**Fix.** On more than 16 slots, such files are gathered before each broadcast too.

**Test.** `a_shared_cte_is_broadcast_from_few_files` in `tools/reproductions/limits.py`.

**Cost.** Two short stages for each such broadcast.

**What failed.** Gathering the CTE once, by a hash, left as many tasks, because the planner distrusts small estimates. Gathering it into one task would stall a CTE that is far larger than expected and is never broadcast.
