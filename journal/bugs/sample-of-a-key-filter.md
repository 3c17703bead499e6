# The planner crashed on a join with more keys than columns

Bug 951, found by a model fixer with an independent tester's fuzzer of plans.

**How it showed.** A large join failed with "index out of bounds" if one column of its smaller side was in two keys.

**Cause.** The flow of a key filter got the keys as its columns, but kept the sample of the whole side.

**Fix.** It is projected like any other flow.

**Test.** `one_column_may_be_two_keys_of_a_large_join` in `tools/reproductions`.

**Cost.** None.
