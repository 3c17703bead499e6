# A grant for a lake's schema opened the cluster's

Bug 2244. It was found by an independent model tester of the connectors.

**How it showed.** A user with a grant for `lake.scratch` could make, read and drop tables in the cluster's default schema, by a quoted name
with dots.

**Cause.** The grants joined a name's parts and split them again, and took it for the lake's. The lookup took it for the cluster's.

**Fix.** Both take the table's typed place. See [one resolution](../one-resolution.md).

**Test.** `a_user_of_a_lakes_schema_cannot_use_the_clusters_tables` in `tools/reproductions/sessions.py`.

**Cost.** None.
