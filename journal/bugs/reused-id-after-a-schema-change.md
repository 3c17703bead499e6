# A reused request id missed a change of a lake table's columns

Bug 238, a sibling of [bug 294](reused-id-with-other-declared-types.md).

**How it showed.** Two columns of a Delta table swapped their names, which touches no data file. A repeat of the command with its request id exited with 0, and gave
the sum of the other column.

**Cause.** A fingerprint had only the table's data files.

**Fix.** A digest of the names, types and identities of the columns that the statement reads goes into the part of the fingerprint that release 0.2.0 does not have.
A change of any other column leaves the request the same, unless the client scans that table itself.

**Test.** `a_lake_table_whose_columns_have_changed_is_another_request_if_it_reads_them` in `crates/programs/cli/tests/commands/request_ids.rs`.

**Cost.** A later release that reads other columns for the same query, or whose Arrow spells a type differently, refuses a retry of this release's request.

**What is out of reach.** Only a finalized cluster that remembers the id compares the digest. An output that the request has written still counts as written.
