# A dbt increment's integer or string was still rounded

Bug 1286, found by an independent model tester of the last fixes.

**How it showed.** 16777217 became 16777216 in a FLOAT, and a string lost its time in a DATE. Variations showed the same of a decimal in a float, of 2 in a BOOLEAN, and of nanoseconds.

**Cause.** `may_round` passed every integer, since a bare NULL has that type, and every pair that it did not list.

**Fix.** For these pairs, the INSERT or MERGE asserts that the cast changes no value, at any depth.

**What was rejected.** Refusing them by type, as the tester suggested, would refuse `NULL` for a FLOAT, `0` for a DOUBLE and `'2027-01-02'` for a DATE.
The first fix searched for such values in a query of its own. That ran the model twice, and could miss a value that came between the two.

**Test.** `an_increment_is_not_rounded_from_an_integer_or_a_string` in `tools/reproductions/connectors.py`.

**Cost.** One condition for each row of such a column.
