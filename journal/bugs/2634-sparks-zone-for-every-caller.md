# Every caller of a gateway got Spark's time zone

Bug 2634. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** `serve --var spark.sql.session.timeZone=…` changed the days and hours of callers in the default dialect.

**Cause.** The gateway had one zone.

**Fix.** The zone is chosen with the caller's dialect.

**Test.** `a_gateway_keeps_the_dialects_of_its_callers_apart` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
