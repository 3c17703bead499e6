# `types=s.x:DOUBLE` was ignored through `SELECT *`

Bug 955, found by following up a lead of an independent model tester.

**How it showed.** The field of a Parquet struct was a DOUBLE by its name, and a BIGINT from a subquery.

**Cause.** Only the listed field was retyped.

**Fix.** A struct [takes the types of its fields](../parts-as-columns.md).

**Test.** `a_stated_type_of_a_parquet_field_holds_for_its_struct` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
