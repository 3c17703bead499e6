# The plug-in wrote unencrypted temporary files for an application that encrypts its own

Found while checking the fixes for 0.2.1.

**How it showed.** With `spark.io.encryption.enabled`, aggregations were still pushed down. Tidewater encrypts nothing at rest, so their
spills and results lay on the scratch disks in the clear. The answers were right.

**Cause.** The plug-in did not look at the setting.

**Fix.** Such an application's aggregations stay in Spark, and `explain()` says why.

**Test.** `test_an_application_that_encrypts_its_temporary_files_stays_in_spark` in `spark/tests/test_storage_settings.py`.

**Cost.** Such an application gains nothing from the plug-in.
