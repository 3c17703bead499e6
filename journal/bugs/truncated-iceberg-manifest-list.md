# An Iceberg manifest list that was cut short was taken as whole

Found while checking the fixes for 0.2.1.

**How it showed.** If a manifest list ended after its header or one of Avro's blocks, the later manifests were left out, with their rows or
their deletes.

**Cause.** Such a file is valid Avro, and the metadata does not record its length.

**Fix.** The list must count as many data files and delete files as the snapshot's summary. Writers compute a summary from its parent's, so
a shortfall that the parent has too is taken for an old miscount, and is accepted. So is one that the summary's `deleted-duplicate-files` explains:
when the Java library deletes a file that was listed twice, it subtracts only one from the total.

**Test.** `an_iceberg_manifest_list_that_is_cut_short_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A snapshot whose own commit overstated its totals in another way is refused, and so is one that inherited such totals from a parent that has
expired. The check needs the totals, which the specification makes optional.
