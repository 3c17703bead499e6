# `coalesce(share, 0)` failed for a stored quotient

Bug 2813. It was found by an independent model tester of storing, during the work on 0.4.1.

**How it showed.** A table's DECIMAL(38,31) beside the literal 0 had no common type that holds it. 0.4.0 rounded it.

**Cause.** The literal counted as ten whole digits, and a table does not remember that a column was a quotient.

**Fix.** Where the common type would round, an integer literal counts only its own digits.

**Test.** `a_stored_quotient_can_be_coalesced_with_zero` in `storing.py`.

**Cost.** Beside a column of BIGINT, such a stored quotient still fails, and needs a cast or `round`.

**The rest stays, as a clear error.** DECIMAL(38,31) and BIGINT together need 50 digits, so any type fails some values. Keeping the places would fail the large whole numbers that work today. Marking the column as a quotient
would let it be rounded, but a table also takes exact values by INSERT, and rounding those is [bug 1917](1917-wide-decimals-were-rounded.md). Both were reasoned about, and not built.
