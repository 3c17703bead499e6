# CSV and JSON tables read fields that Spark makes NULL

Bug 1911. It was found by the check of the promises of 0.4.

**How it showed.** `1` was a BOOLEAN, a key in another case was found, and a second object on a line was a row. The manual admitted it.

**Cause.** Tidewater's parsers know more notations than Spark's.

**Fix.** With `rules=spark`, a scan accepts only the fields on which both agree, and fails at any other. See [Spark's
rules](../sparks-rules.md).

**Test.** `a_field_that_spark_cannot_read_is_an_error` in `tools/reproductions/spark_answers.py`.

**Cost.** Such a file is an error, where Spark gives NULL.
