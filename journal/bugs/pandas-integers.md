# `to_pandas()` rounded BIGINTs in a column that had a NULL

Bug 86 of the audit of `bdc434ae`.

**How it showed.** The keys of a ROLLUP always have a NULL, so ids above 2^53 were changed, and different ids became equal.

**Cause.** By default, pyarrow converts such a column to DOUBLE.

**Fix.** It gets pandas' nullable integer type of the same width, unless the caller's options have given it another type than DOUBLE.

**Test.** `test_pandas_keeps_large_integers_beside_a_null` in `python/tests/test_queries.py`.

**Cost.** Such a column has `pandas.NA` where it had NaN.
