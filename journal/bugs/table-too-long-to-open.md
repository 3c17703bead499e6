# Inserts could make a table too long to open

Bug 11 of the audit of `bdc434ae`.

**How it showed.** After some tens of large inserts, each of them confirmed, no command could read, export or compact the table.

**Cause.** The reply that opens a table lists all its files, and a client accepts no reply over 4 MiB. Only the catalog's budget, of 1.5 million
files, limited a table.

**Fix.** A save is refused if the table's list of files could outgrow that reply, wherever its replicas move later. The table is then still readable,
and the message advises compacting it. A table that 0.2.0 has already made too long can be exported with `tidewater recover`.

**Test.** `inserts_never_make_a_table_too_long_to_open` and `inserts_never_make_a_table_too_long_to_open_before_finalization` in
`crates/control/control/tests/scenarios/lists.rs`.

**Cost.** A table has at most about 130,000 files, where up to about 170,000 could be opened before. The limit is part of format version 11, and the
catalog applies it only after `cluster finalize`. Before that, a leader of this release checks it before it proposes a save, which does not count
other saves that are being committed at that moment.
