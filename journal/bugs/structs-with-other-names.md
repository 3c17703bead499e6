# Structs with other names met in a CASE

Bug 677, found by an independent model tester of values and functions.

**How it showed.** One's `vat` was returned as the other's `net`.

**Cause.** Only a name that had moved was refused.

**Fix.** Alternatives must have the same names, unless a field is named after its position.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
