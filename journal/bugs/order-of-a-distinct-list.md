# `string_agg(DISTINCT …)` was ordered as text

Bug 657, found by an independent model tester of values and functions.

**How it showed.** It gave '10,2,9'.

**Cause.** DISTINCT ignored the input's order, and sorted after the cast.

**Fix.** It follows a subquery's order by that value, and otherwise the value before the cast.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** A subquery's order by another column is still not followed, since a state keeps one key for each value.
