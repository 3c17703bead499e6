# A namespace lost its LOCATION

Bug 2641. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** `CREATE DATABASE catalog.ns LOCATION '…'` succeeded, and the namespace had no such location.

**Cause.** The clause was dropped, which is right only for the cluster's schemas.

**Fix.** In an attached catalog it is refused, as are COMMENT and properties.

**Test.** The refusals in `crates/programs/cli/tests/storage/spark_dialect.rs`.

**Cost.** None.
