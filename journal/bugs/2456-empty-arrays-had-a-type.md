# Arrays that were all empty could not be stored as arrays of structs

Bug 2456, found by an independent model tester of a nightly pipeline.

**How it showed.** A MERGE of JSON whose arrays were all `[]` was refused, as were `--output` and a field after UNNEST. A Parquet file from pandas did the same.

**Cause.** Only a whole column of JSON without values could lose its type STRING. A Parquet part without a type became an INT in the first subquery, outer join or generator that it passed.

**Fix.** If a statement cannot be planned otherwise, the parts of JSON columns that have no values lose their type too. Such a part keeps having none through subqueries, outer joins, generators and a MERGE's stored source. A result records it, so that it takes an existing output's type.

**Test.** The two cases of this bug in `tools/reproductions/nested_json.py`.

**Cost.** A computed value with such a part is built anew after each subquery. Past a grouping or a DISTINCT, the part is still an INT.
