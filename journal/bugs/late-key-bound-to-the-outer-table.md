# A JSON key outside the sample was taken from the enclosing query

Bug 763, found by an independent model tester of nightly pipelines.

**How it showed.** `DELETE … WHERE customer IN (SELECT customer FROM events)` emptied the table.

**Cause.** The sampled schema lacked `customer`, so the name bound outwards. The scan refused late keys only for `SELECT *`.

**Fix.** The binder lists the names that it finds outside their query. The statement is planned again with those as columns of each sampled table. If one would be read, the scan refuses late columns.

**Test.** `a_late_json_key_in_a_subquery_is_not_the_outer_tables_column` in `tools/reproductions/files.py`.

**Cost.** Such a subquery fails at any late key, and not only at the one that it names.

**What was rejected.** A list of forbidden keys would be exact, but needs a new field in the plan, which a cluster refuses until its upgrade is finalized.
