# A field's name read the column that is named like it

Bug 948, found by an independent model tester of the operator's tools.

**How it showed.** `DELETE … WHERE address.geo.zip = 1` judged the column `"address.geo.zip"`.

**Cause.** The longest dotted name won.

**Fix.** The struct's field wins. If the shorter name is a computed column, whose type the binder lacks, the name is refused.

**Test.** `a_field_is_not_read_from_a_column_that_is_named_like_it` in `tools/reproductions`.

**Cost.** Such a column needs quotes.
