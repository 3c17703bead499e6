# Parameters changed places in an INSERT after WITH

Bug 2630. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** `WITH c AS (… ?) INSERT OVERWRITE t PARTITION (day = ?) …` overwrote the partition that the other value names.

**Cause.** Each `?` got its number after the dialect had moved the clauses.

**Fix.** The dialect's lexer numbers them.

**Test.** `parameters_keep_their_order_in_an_insert_after_with` in `tools/reproductions/spark_scripts.py`.

**Cost.** None.
