# A view whose query repeats a name swapped its columns

Bug 3032, found by an independent model tester.

**How it showed.** A view of the Spark dialect with a list of columns, over `SELECT *` of a join whose tables both have `id`, gave `lost` for `sent` once a table was made again in another order. It did not keep its types either,
and nor did a CHAR column of any view.

**Cause.** A view is pinned by selecting its columns by name from its query. With a repeated name that failed, and the view was silently stored as it was written.

**Fix.** Such a query gets a setting under which its namesakes are called `id 1 of 2` and `id 2 of 2`. That is Spark's rule: the name, the rank, and the number of namesakes. The names of a result, `id` and `id_1`, would not do, since
a table that gains `name` would then take the place of the other table's. A CHAR's type is [checked](2143-a-view-changed-its-types.md).

**Test.** `a_view_whose_query_repeats_a_name_keeps_its_columns` and `a_view_keeps_the_type_of_a_timestamp` in `tools/reproductions/spark_answers.py`.

**Cost.** A client of 0.4.0 refuses such a view. One that repeats a name and lists no columns, which Spark refuses to create, is still stored as it is written.
