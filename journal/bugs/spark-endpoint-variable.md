# With `AWS_ENDPOINT_URL_S3` set, the plug-in read from another store than Spark

Found while checking the fixes for 0.2.1.

**How it showed.** If the environment had that variable, Tidewater read a bucket at its endpoint, whichever one
`spark.hadoop.fs.s3a.endpoint` named. The job failed, or read other objects with the same keys.

**Cause.** The plug-in passed Spark's endpoint on as `AWS_ENDPOINT_URL`, and compared endpoints by that variable, but Tidewater prefers the
other.

**Fix.** Spark's endpoint is passed on in both variables, and the comparison reads them in Tidewater's order.

**Test.** `test_input_in_s3_is_read_from_sparks_endpoint` in `spark/tests/test_storage_settings.py`.

**Cost.** None.
