# The tags and branches of an Iceberg table of format version 1 were not found

Found while checking the fixes for 0.2.1.

**How it showed.** `#snapshot=NAME` said that such a table had no tag or branch of that name, although Spark read it.

**Cause.** The `iceberg` crate ignores `refs` in metadata of version 1.

**Fix.** If the table has the wanted reference, its metadata is parsed as version 2, as after an upgrade.

**Test.** `an_iceberg_table_of_format_version_1_has_tags_and_branches` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None. A REST catalog's response is still parsed by the crate alone, so there such a reference is still not found.
