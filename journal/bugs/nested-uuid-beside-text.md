# UUIDs in an array were unequal to their text

Bug 941, found by an independent model tester, as a lead.

**How it showed.** `tags = ['0011…']` was false without a warning.

**Cause.** The check of binary values beside text looked only at whole columns.

**Fix.** It looks at each leaf, so the comparison fails with advice.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
