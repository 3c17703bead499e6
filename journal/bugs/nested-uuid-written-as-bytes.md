# A UUID in a struct was rewritten as plain bytes

Bug 745, found by an independent model tester of lake tables.

**How it showed.** PyIceberg could not read the table after a DELETE.

**Cause.** The Parquet writer looked at the stored type of top-level columns only.

**Fix.** It takes the type and the annotation of every leaf from that leaf's own field. The annotation keeps the leaf's repetition, since a map's key is required.

**Test.** `a_nested_iceberg_uuid_keeps_its_type` in `tools/reproductions/lakes.py`.

**Cost.** None.
