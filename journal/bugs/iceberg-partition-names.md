# An Iceberg partition column whose name Avro does not allow was NULL

Bug 17 of the audit of `bdc434ae`.

**How it showed.** A partition column such as `scan-day`, or a field of a struct, was NULL in every row, and a filter on it pruned every
file. Equality deletes removed the rows of other partitions too.

**Cause.** The `iceberg` crate matches the fields of a manifest's partition record by name. Writers escape such names for Avro, so the field
was not found and took its default, NULL.

**Fix.** Manifests are decoded with their own Avro schema. Partition fields are matched by field id to the partition spec in the table's
metadata, and a manifest that lacks one is refused.

**Test.** `iceberg_partition_fields_are_found_whatever_their_names` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** `apache-avro`, which the `iceberg` crate already needed, is now a direct dependency.
A request id that 0.2.0 used for a table that this bug affected no longer matches it, because
the files' partition values are part of the input's identity.
