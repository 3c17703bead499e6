# A declared TIMESTAMP became a local time in a Delta output, and through `to_timestamp`

Bug 947, found by an independent model tester of the operator's tools.

**How it showed.** A reader in Tokyo got 10:00 for 19:00.

**Cause.** In UTC such a value has no zone. `--output` ignored its declaration, and `to_timestamp` dropped it.

**Fix.** A Delta output gets the zone, a plain Parquet file records the declaration, and `to_timestamp` keeps it.

**Test.** `a_declared_timestamp_is_an_instant_in_an_output` in `tools/reproductions`.

**Cost.** Other engines still see no zone in plain Parquet. A zone there would conflict with the partitions that 0.3.0 wrote.
