# Two join keys that both overflowed did not match

It was found while [checking what the manual admits](../admitted-meanings.md).

**How it showed.** `a.n + 1 = b.n + 1` left out the pair whose values were both the greatest BIGINT, with exit 0.

**Cause.** A key that overflows becomes NULL, because it equals no integer. But it can equal another key that overflows.

**Fix.** If both keys can overflow, one of them is checked like any key that can fail.

**Test.** The last case of `crates/programs/cli/tests/slt/join_guards.slt`.

**Cost.** Such a join may read its sides twice.
