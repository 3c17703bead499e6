# `initcap` had no final sigma

Bug 676, found by an independent model tester of values and functions.

**How it showed.** It gave 'Νικοσ'.

**Cause.** It lowered each character alone.

**Fix.** It lowers each word.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
