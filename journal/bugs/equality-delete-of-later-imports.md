# An equality delete applied to rows that were imported later

Bug 734, found by an independent model tester of lake tables.

**How it showed.** A query missed imported rows, and OPTIMIZE then dropped them.

**Cause.** Every entry of a manifest of version 1 got the sequence number 0.

**Fix.** An added entry inherits its manifest's number, and an existing one its manifest's lowest.

**Rejected.** Inheriting the manifest's own number for every entry. In a manifest that 0.3.0 has rewritten, that would bring deleted rows back.

**Test.** `an_equality_delete_spares_rows_that_were_imported_later` in `tools/reproductions/lakes.py`.

**Cost.** None.
