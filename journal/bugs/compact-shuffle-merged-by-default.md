# The default plan of 800 small workers merged a compact shuffle

A tester of the shuffle found it with EXPLAIN.

**How it showed.** The rollup of 200 to 300 GB on 800 workers of 64 MiB got a compact shuffle and a merge level, which the manual said it would not. That plan was slower, and [its merges ran out of memory](compact-merges-out-of-memory.md).

**Cause.** The planner asked whether the plain plan would be merged, with a guess at its tasks. If not, it made the plan compact. That plan had other splits and rows, and got a topology of its own afterwards.

**Fix.** The cost model compares both encodings, each with its own map tasks and its best topology. It knows what packing and merging compact rows cost. [The journal](../encoding-and-topology.md) has the constants, and the plans that changed.

**What was rejected.** Falling back to the plain plan whenever the finished one has merges would be one more special case, and is wrong on slow links.

**Tests.** `the_default_plan_of_800_small_workers_merges_no_compact_shuffle` in `tools/reproductions/limits.py`, and `the_keys_of_a_full_night_give_large_workers_a_direct_exchange_and_small_ones_plain_merges` in `crates/programs/cli/tests/input/plans.rs`.

**Cost.** The manual's rule is no longer absolute. A query whose compact rows save enough, such as one with a dozen measures, may get them merged without a stated limit.
