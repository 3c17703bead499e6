# `to_pandas` rounded nested integers

Bug 864, found by an independent model tester of the clients and connectors.

**How it showed.** Beside a NULL, 9007199254740993 in a struct or an array became 9007199254740992.

**Cause.** pyarrow makes such integers DOUBLE, and the package repaired only top-level columns.

**Fix.** Nested columns are converted with `integer_object_nulls`.

**Test.** `to_pandas_keeps_nested_integers_beside_a_null` in `tools/reproductions/connectors.py`.

**Cost.** Nested columns are converted twice.
