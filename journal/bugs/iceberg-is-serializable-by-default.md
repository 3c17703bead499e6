# Iceberg's default isolation was taken for snapshot isolation

Bug 882, found by the independent review of 0.3.0.

**How it showed.** A MERGE beside an append added a key twice.

**Cause.** A table counted as serializable only if a property said so.

**Fix.** DELETE, UPDATE and MERGE each follow their own property, and are serializable without it.

**Test.** `an_iceberg_merge_is_serializable_by_default` in `tools/reproductions/lake_commits.py`.

**Cost.** Such a statement starts again after an append that its conditions do not prune.
