# The plug-in read a bucket at another store than Spark did

Found while checking the fixes for 0.2.1.

**How it showed.** With `fs.s3a.bucket.lake.endpoint` set, Tidewater still read `s3a://lake/` at the application's general endpoint. If
that store had objects of the same names and sizes, the answer was computed from those. Otherwise the job failed and fell back.

**Cause.** Tidewater has one endpoint, which the plug-in takes from `spark.hadoop.fs.s3a.endpoint`. Spark also takes one from the bucket's
own settings, the session, a reader's options and an Iceberg catalog.

**Fix.** If Spark's endpoint for a bucket of the input or of the staging folder names another store, or the bucket is an alias of an access
point, Spark runs the aggregation. All of Amazon's endpoints count as one store.

**Test.** `test_a_bucket_that_spark_finds_at_another_endpoint_stays_in_spark` in `spark/tests/test_storage_settings.py`. An Iceberg catalog's
`s3.endpoint` is not tested.

**Cost.** Those aggregations run in Spark, even if the two addresses lead to the same store.
