# A dbt increment's integer or string is still rounded

Bug 1286, found by an independent model tester of the last fixes.

**How it showed.** 16777217 became 16777216 in a FLOAT, and a string lost its time in a DATE.

**Cause.** `may_round` passes every integer, and a string into a DATE.

**Fix.** None has been tried yet. The tester suggests this: refuse a string for a DATE, and an integer for a float that is too narrow.

**Test.** `an_increment_is_not_rounded_from_an_integer_or_a_string` in `tools/reproductions/connectors.py`. It is expected to fail.

**Cost.** None so far.
