# An Iceberg branch was read with an old schema

Bug 72 of the audit of `bdc434ae`.

**How it showed.** After columns were renamed, `#snapshot=BRANCH` gave a name the values of another column until the branch's next commit.

**Cause.** Every kind of reference took the schema of its snapshot.

**Fix.** A branch takes the table's current schema, as in Spark. A tag and a snapshot id keep the snapshot's.

**Test.** `an_iceberg_branch_has_the_schema_of_its_table` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None.
