# A window undid the order of a generator or a sort

Bug 2786. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** `collect_list` gave [1,2,3] for Spark's [3,1,2] above a window whose rows tie or a UNION ALL, and it followed a window that nothing reads. The second was new with the order of rows.

**Cause.** A window broke ties by its columns' values, and set the order whether or not Spark would prune it. A union dropped the order.

**Fix.** In the Spark dialect, a generator's order is a window's first tie-break. An aggregation finds the windows below it that it needs, and drops the keys of the others. A UNION ALL gets further
columns, with the number of its branch and the keys of that branch, if an aggregate of the statement follows the order.

The first fix did not look into a CTE that is computed once for several uses, and packed a branch's keys into one value before it was known which windows are read. Now the search follows the needed columns
into each use of a CTE and each branch, and the keys of each window have a column of their own.

**Test.** `a_list_keeps_its_order_past_tied_rows_and_an_unread_window`, `a_list_keeps_its_order_past_a_union` and `an_unread_window_sets_no_order_in_a_union_or_a_shared_cte` in `spark_answers.py`.

**Cost.** Two sort keys for each row of such a union, and one more for each window in its branches.
