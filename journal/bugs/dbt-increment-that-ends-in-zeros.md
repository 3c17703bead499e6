# A dbt increment's integer was rounded if it ended in zeros

Bug 1370, found by an independent model tester of the fixes to values. The fix of [bug 1286](increment-rounded-from-an-integer.md) missed it.

**How it showed.** 30000000000 was stored in a FLOAT as 30000001024, and the exact 1073741824 was refused.

**Cause.** The check compared with the float's shortest text.

**Fix.** A whole number is compared with the float itself, cast to BIGINT.

**Test.** `an_increment_is_not_rounded_from_an_integer_or_a_string` in `tools/reproductions/connectors.py`.

**Cost.** A whole number beyond BIGINT needs a cast, even if the float holds it.
