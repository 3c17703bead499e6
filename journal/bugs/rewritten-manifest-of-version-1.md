# Spark could not read an imported Iceberg table after a change

Bug 733, found by an independent model tester of lake tables.

**How it showed.** After `add_files` and a DELETE by Tidewater, Spark's SELECT failed.

**Cause.** The import appends a manifest of version 1. Its rewrite kept that schema, so existing entries had no sequence numbers, and setting a missing field did nothing.

**Fix.** A rewritten manifest is always of version 2, with every number spelled out. Setting a missing field is an error.

**Test.** `spark_can_read_an_imported_iceberg_table_after_a_change` in `tools/reproductions/lakes.py`.

**Cost.** None.
