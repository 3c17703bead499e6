# A window undid the order of a generator or a sort

Bug 2786. It was found by an independent model tester of the Spark dialect, during the work on 0.5.

**How it showed.** `collect_list` gave [1,2,3] for Spark's [3,1,2] above a window whose rows tie or a UNION ALL, and it followed a window that nothing reads. The second was new with the order of rows.

**Cause.** A window broke ties by its columns' values, and set the order whether or not Spark would prune it. A union dropped the order.

**Fix.** In the Spark dialect, a generator's order is a window's first tie-break. An aggregation finds the windows below it that nothing reads, and drops their keys. It does not look into a CTE that is computed once for several uses. A UNION ALL gets a further column, with the number of its branch and the keys of that branch, if an aggregate of the statement follows the order.

**Test.** `a_list_keeps_its_order_past_tied_rows_and_an_unread_window` in `spark_answers.py`, and `a_list_keeps_its_order_past_a_union` there.

**Cost.** A sort key for each row of such a union.
