# `coalesce(share, 0)` failed for a stored quotient

Bug 2813. It was found by an independent model tester of storing, during the work on 0.5.

**How it showed.** A table's DECIMAL(38,31) beside the literal 0 had no common type that holds it. 0.4.0 rounded it.

**Cause.** The literal counted as ten whole digits, and a table does not remember that a column was a quotient.

**Fix.** Where the common type would round, an integer literal counts only its own digits.

**Test.** `a_stored_quotient_can_be_coalesced_with_zero` in `storing.py`.

**Cost.** Beside a column of BIGINT, such a stored quotient still fails, and needs a cast or `round`.
