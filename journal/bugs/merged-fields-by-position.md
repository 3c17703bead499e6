# MERGE stored one field as another

Bug 644, found by an independent model tester of file formats.

**How it showed.** `INSERT *` stored a JSON file's `price.tip` as the table's `price.tax`.

**Cause.** Columns were matched by name, and fields by position.

**Fix.** UPDATE and MERGE refuse a field with another name, unless it is named after its position. See [keeping a value's type](../keeping-types.md).

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Such a value now needs a CAST or `row(…)`.
