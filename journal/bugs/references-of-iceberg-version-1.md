# The tags and branches of an Iceberg table of format version 1 were not found

Found while checking the fixes for 0.2.1.

**How it showed.** `#snapshot=NAME` said that such a table had no tag or branch of that name, although Spark read it.

**Cause.** The `iceberg` crate ignores `refs` in metadata of version 1.

**Fix.** If the table has the wanted reference, its metadata is parsed as version 2, as after an upgrade. The crate also parses a REST catalog's reply,
so there the reference is looked up in the metadata file that the reply names.

**Test.** `an_iceberg_table_of_format_version_1_has_tags_and_branches` and `a_rest_catalog_serves_tables_that_began_in_format_version_1` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** One more read, for such a reference through a REST catalog.
