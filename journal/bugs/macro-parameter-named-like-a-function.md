# A macro ignored its parameter `current_date`

Bug 631, found by an independent model tester of values and functions.

**How it showed.** It computed with today's date.

**Cause.** The parser makes a call of that word, and only identifiers were replaced.

**Fix.** Calls without parentheses are replaced too.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
