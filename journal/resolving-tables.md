# One resolver for the names of tables

**The problem.** Five routines resolved names, by different rules and at different moments. Bugs 601 to 614 showed a
DELETE, a DROP or a save reaching the wrong table.

**The choice.** `Resolve` returns an excerpt of one version of the catalog, with every spelling of the names asked for. The
rules are methods of that excerpt (`control/src/names.rs`), so the client and the catalog's commit run the same code. Each
table is then opened in the state that the excerpt gives. A view brings in more names, and all are then asked for again.

The other options were judged by reading, and none was built or timed.

| Option | Why not |
|---|---|
| Return the lists of files with the names | One list may fill a whole reply |
| Open by name, and start again if the version has moved | A distant client can starve beside quick UPDATEs. It is used only until an upgrade is finalized, since a leader of 0.3.0 has nothing else |
| Store the schema apart from the name | Every stored destination, alert and fingerprint has the joined name, and so do clients of 0.3.0 |
| Forbid dots in new names of `public` | It breaks `--save scans.2026`. A scope beside each new name tells the catalog what was meant |
| Tell temporary tables by their 16 hexadecimal digits | A table of 0.2 may have any name |
| Create a shell's temporary schema at its start | A shell without temporary tables would fail after a sleep |

**A wrong guess.** Opening the tables together seemed enough. But the leader listed their files again when it accepted a
job, and a lake target was listed last, by the planner process.

**Cost.** A process asks once for the cluster's format version, and `--save` and the `table` commands make one more
request. Neither was timed. The checks at the commit begin when the upgrade is finalized.
