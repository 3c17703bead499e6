# The plug-in kept -0 in a constant key that was an array

Bug 333, found by comparing the plug-in with Spark alone.

**How it showed.** With the constant `array(-0.0D)` as a key of a ROLLUP, Spark gave `[0.0]` and the plug-in `[-0.0]`.

**Cause.** A constant key is copied to the result, unless it is a float. Spark also normalizes the floats inside a key.

**Fix.** Such an aggregation stays in Spark.

**Test.** `test_a_constant_key_with_a_nested_float_stays_in_spark` in `spark/tests/test_answers.py`.

**Cost.** Those aggregations are no longer pushed down.
