# `staging.orders.id` was an unknown column

Bug 637, found by an independent model tester of the known issues.

**How it showed.** `SELECT staging.orders.id FROM staging.orders` was refused.

**Cause.** A scope kept no schema.

**Fix.** That of [bug 619](column-of-another-schema.md).

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** None.
