# A MERGE's stored source lost its types

Bug 642, found by an independent model tester of changes to tables.

**How it showed.** With QUALIFY in the source, `coalesce(s.zip, t.zip)` turned '00501' into 501, because the source's bare NULL had become an INT.

**Cause.** The later steps were planned against the stored file's schema.

**Fix.** They bind and translate the source's own query, and take only its rows from the file. See [keeping a value's type](../keeping-types.md).

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Each step plans the source again, and computes any of its subqueries that planning needs.
