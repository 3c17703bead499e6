# A JSON key outside the sample was taken from the enclosing query

Bug 763, found by an independent model tester of nightly pipelines.

**How it showed.** `DELETE … WHERE customer IN (SELECT customer FROM events)` emptied the table.

**Cause.** The sampled schema lacked `customer`, so the name bound outwards. The scan refused late keys only for `SELECT *`.

**Fix.** The binder lists the names that it finds outside their query. The statement is planned again with those as columns of each sampled table. If one would be read, the client searches the text files, or all the footers, for it. The first fix left out Parquet, and [names with a dot](late-object-bound-to-the-outer-table.md).

**Test.** `a_late_json_key_in_a_subquery_is_not_the_outer_tables_column` in `tools/reproductions/files.py`, and `a_column_of_an_unsampled_parquet_file_is_not_the_outer_tables` in `tools/reproductions/sampled_types.py`.

**Cost.** The client reads the files once before such a subquery.

**What was rejected.** The first fix refused every late key, which failed valid correlated subqueries in the `storage` suite. A list of forbidden keys would be exact, but needs a new field in the plan, which a cluster refuses until its upgrade is finalized.
