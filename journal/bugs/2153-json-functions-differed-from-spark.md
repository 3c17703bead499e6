# `get_json_object` differed from Spark

Bug 2153. It was found by an independent model tester of the Spark dialect.

**How it showed.** A document with NaN, a long fraction or a null in an array gave another value.

**Cause.** The dialect shared the kernels of the default dialect, which keep such values on purpose.

**Fix.** The dialect has its own variants of the JSON kernels.

**Test.** The comparison with Spark in `crates/programs/cli/tests/storage/spark_dialect.py`.

**Cost.** These calls are [refused](3262-new-functions-on-old-workers.md) on workers of 0.4.0.
