# The large sample's computed keys filled the planner's memory

Bug 2006, found by an independent model tester of the shuffle.

**How it showed.** A `count(DISTINCT)` by 150 bytes of computed strings was refused by the gateway once its table had about 15 million rows for each core. 0.3.1 planned it.

**Cause.** The sample of three million keys is limited to 48 MiB as it is read, when its columns are a dictionary's codes. The keys were then computed for all its rows, and kept.

**Fix.** The computed keys may take 96 MiB. Each batch adds its share of that limit, so the rows that are kept still come from all over the table.

Leaving out the keys that can get no ranks was suggested too. Which those are is known only after the ordinary sample has been analysed, and this one is read beside that.

**Test.** `the_gateway_plans_a_distinct_count_by_computed_strings_of_a_large_table` in `tools/reproductions/plans.py`.

**Cost.** Keys of over 32 computed bytes in all get a smaller sample. Plain columns do not count, so the rollup's plan is the same.
