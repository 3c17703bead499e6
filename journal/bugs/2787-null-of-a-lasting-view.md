# A lasting view's NULL became an integer

Bug 2787. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** Beside a view's `NULL AS zip`, the string `'0150'` became 150. 0.4.0 was right.

**Cause.** The view casts each column to its type in the result, and a result has an integer for a NULL without a type.

**Fix.** The planner marks such columns in the schema of a definition, and they are not cast.

**Test.** `a_lasting_views_null_stays_without_a_type` in `spark_answers.py`.

**Cost.** None.
