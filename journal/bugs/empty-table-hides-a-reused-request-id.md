# An empty lake table hid that a request id was reused for other input

Bug 159, found while checking the fixes for 0.2.1.

**How it showed.** A query joined a day's files to a Delta table of exclusions that had no rows. Its request id was used again after the day's files had changed.
The cluster gave the old answer, an output was not written, and the exit code was 0.

**Cause.** A table with no files counted as deleted, and one deleted table stood for the whole input, so nothing of the input was compared.

**Fix.** The details of a fingerprint count such a table as an empty list of files, unless all the tables are empty. The leader compares those details, and
an output's digests are made from them.

**Test.** `an_empty_table_does_not_hide_that_a_request_id_is_reused_for_other_input` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** A retry is now refused if only some of its tables have been emptied, as it was if only some had been deleted. The cluster can tell only after
`cluster finalize`. An output that 0.2.0 wrote for such a query still has nothing to compare, and a client of 0.2.0 refuses one that 0.2.1 wrote.
Nor can `job wait --output` recognize a finished write of such a query if its job was accepted before finalization. The original command can.

**The table that a request saves to was still not compared** if all of its other tables were empty. It now is, if they were empty the first time too. The test is
`an_empty_table_does_not_hide_that_the_destination_was_replaced` in `tools/reproductions/output.py`.
