# The plug-in read bytes of a fixed length as a string, which Spark refuses

Bug 466, found by comparing the plug-in with Spark alone.

**How it showed.** With a schema that calls a FIXED_LEN_BYTE_ARRAY column STRING, Spark failed and the plug-in answered.

**Cause.** The check of the footers allowed every kind of BINARY to be read as STRING.

**Fix.** It allows only bytes of a varying length, and the aggregation otherwise falls back to Spark.

**Test.** `test_bytes_of_a_fixed_length_are_no_string` in `spark/tests/test_answers.py`.

**Cost.** Such a query now fails, as it does without the plug-in.
