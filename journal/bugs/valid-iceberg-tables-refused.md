# Valid Iceberg tables were refused

Bug 121 of the audit of `bdc434ae`.

**How it showed.** No query ran on a table of version 1 that had dropped a partition field, on one that was upgraded from version 1 to 3, or
on one whose partition column had a letter outside ASCII.

**Cause.** The `iceberg` crate is stricter than the specification. It requires a sequence number in every snapshot of a table of version 3,
and its reader of manifests rejects some partition specs and Avro names.

**Fix.** A snapshot with no sequence number gets 0. The other two cases went away with that reader of manifests. A dropped partition field
whose column was dropped too, which the crate also refuses, is given another column as its source. Two partition fields of one decimal
type, which the Avro library could not read, now each get their own copy of that type. A REST catalog's reply that the crate cannot parse
is parsed in the same way as a metadata file.

**Test.** `iceberg_tables_that_began_in_format_version_1_are_read`, `a_rest_catalog_serves_tables_that_began_in_format_version_1`
and `iceberg_partition_fields_are_found_whatever_their_names` in
`crates/programs/cli/tests/storage/lake.rs`, and `two_partition_fields_may_share_a_named_type` in
`crates/data/lake/src/iceberg/manifest_file.rs`.

**Cost.** None.
