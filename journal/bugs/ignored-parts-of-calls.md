# Arguments and clauses of function calls were silently ignored

Bug 25 of the audit of `bdc434ae`.

**How it showed.** `last_value(x, true)` did not skip NULLs, an ORDER BY inside an aggregate had no effect, and so had OVER, FILTER and DISTINCT on a
scalar function. In the client, `count_if(DISTINCT c)` was at most 1.

**Cause.** The parser accepts every clause on every call. DataFusion drops those that it has no use for, and we never read others.

**Fix.** The binder lists what each kind of function takes, and refuses the rest. The client refuses DISTINCT where the workers do, and checks the
constants of window functions.

At first it also refused `max(x ORDER BY y)`, which 0.2.0 answered rightly (bug 206). `count`, `sum`, `avg`, `min` and `max` now accept an order and drop it.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** Those calls are refused with exit code 2. So are named arguments, and IGNORE NULLS on an aggregate.
