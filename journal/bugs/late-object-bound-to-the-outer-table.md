# A JSON object outside the sample was taken for the enclosing table

Bug 926, found by an independent model tester of the SQL fixes.

**How it showed.** `DELETE FROM parcel WHERE id IN (SELECT parcel.id FROM events)` emptied the table.

**Cause.** The fix of bug 763 recorded only bare names that bound outwards.

**Fix.** A qualified name is recorded too, and the client searches the subquery's sampled tables for it.

**Test.** `a_late_json_object_in_a_subquery_is_not_the_outer_table` in `tools/reproductions/sampled_types.py`.

**Cost.** Every correlated subquery over JSON, or over more files than `schema_files`, makes the client read those files or their footers once.

**What was rejected.** Trusting an alias would spare most queries the search, but an alias can be named like a key as well. A check in the scan would miss the files that are pruned.
