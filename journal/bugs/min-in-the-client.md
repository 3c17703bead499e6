# `min` in the client gave the first value, and not the least

Bug 13 of the audit of `bdc434ae`.

**How it showed.** Every `min(...) OVER (...)`, and every `min` that the workers could not compute, as above a full join or in a correlated subquery,
gave the first value that was not NULL.

**Cause.** The client took the first of DataFusion's functions that had any of our function's names. `any_value` is a name of our `min`, and
DataFusion lists its own `any_value` first.

**Fix.** An explicit table pairs each of our functions with DataFusion's.

**Test.** `windows` in `crates/programs/cli/tests/slt`. `crates/programs/cli/tests/differential/functions.py` compares every function between the
workers and the client.

**Cost.** None.
