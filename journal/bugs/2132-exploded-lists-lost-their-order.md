# A list that was exploded and collected lost its order

Bug 2132. It was found by an independent model tester of the Spark dialect.

**How it showed.** `collect_list`, `first` and `last` over the elements of one row gave them in another order than `explode` did.

**Cause.** Spark promises no order, but keeps that of one row's elements, and jobs rely on it. Here those aggregates ordered by value.

**Fix.** A plan knows the keys by which one of Spark's tasks would have its rows, and those aggregates take them. See [Spark's
rules](../sparks-rules.md).

**Test.** `a_list_that_is_exploded_and_collected_keeps_its_order` in `tools/reproductions/spark_answers.py`.

**Cost.** `collect_list` and `listagg` over a generator number the rows first, which takes a shuffle and reads all their columns.
