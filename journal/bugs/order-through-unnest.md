# `unnest` in a select list lost its subquery's order

Bug 656, found by an independent model tester of earlier leads.

**How it showed.** LIMIT took the least rows.

**Cause.** A generator returned no order.

**Fix.** It keeps the order, followed by the element's position.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
