# A partition's version missed a new field in an array

Bug 754, found by an independent model tester of values and functions.

**How it showed.** A field of an array's structs was dropped and added again, which made it NULL, and `_version` stayed.

**Cause.** Only the ids of columns and of their structs' fields were digested.

**Fix.** Every entry of the column mapping is.

**Test.** `a_partitions_version_changes_with_a_field_inside_an_array` in `tools/reproductions/lakes.py`.

**Cost.** The versions of a mapped table with an array or a map change once, at the upgrade. The digests of requests are left alone, so that recorded ids still match.
