# An Iceberg manifest that was cut short was taken as whole

Bug 80 of the audit of `bdc434ae`.

**How it showed.** If a manifest ended after one of Avro's blocks, the files in its later blocks were left out.

**Cause.** Such a file is valid Avro, and nothing compared it with the manifest list.

**Fix.** A manifest must have at least as many live entries as the manifest list counts for it.

**Test.** `an_iceberg_manifest_that_is_cut_short_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None. The check needs the counts, which format version 1 makes optional.
