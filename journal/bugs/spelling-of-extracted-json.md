# Equal JSON values were extracted as different texts

Bug 670, found by an independent model tester of values and functions.

**How it showed.** 1.5 and 1.50 were two groups, and LIKE missed an escaped letter.

**Cause.** The text was returned as it was written.

**Fix.** Strings and fractions are written again, as each reference writes them.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** As in the references, an extracted fraction has only the digits of a double. `from_json` keeps all of them for a decimal.
