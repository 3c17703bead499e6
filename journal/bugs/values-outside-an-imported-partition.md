# NaN and long strings in an imported Iceberg file were read as its partition's value

Bug 301, found while checking the fixes for 0.2.1.

**How it showed.** A file with 1.0 and NaN in the partition column gave one group. So did one with `a` and 5,000 `z` in two row groups.

**Cause.** As in [bug 272](nulls-in-an-imported-partition.md), PyIceberg takes the partition from bounds that leave out those values.

**Fix.** If PyIceberg may have imported a file that has bounds of the column, floats are read from the file. If it has several row groups, so are bytes, and strings unless
the footer has usable bounds for each.

**Test.** `an_imported_iceberg_file_keeps_the_values_that_its_bounds_omit` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** For strings, the client reads the footer of each such file. A file whose column is read is not pruned by it, and its entry in a request's fingerprint
changes, so the retry of a request that an earlier release ran on the table may be refused. That includes files whose writer's statistics are not trusted, such as Polars's.
