# A late retry put old partitions back over newer ones

Bug 5 of the audit of `bdc434ae`.

**How it showed.** One request wrote a day, and a second corrected it. A retry of the first exited with 0, and deleted the corrected files.

**Cause.** A plain folder did not record who had written it, so every retry exported its result again.

**Fix.** A receipt in the folder's root names the job and the request's digests. It is renamed into place with a new folder. For swaps, the intent is
recorded first, and whoever locks the folder next settles it by looking for the job's files. It also lets the retry of a finished
new folder succeed, which is half of bug 116.

**Test.** `a_late_retry_leaves_newer_partitions_alone` in `crates/programs/cli/tests/storage/publishing.rs`, and
`the_retry_of_a_killed_client_makes_only_the_swaps_that_it_had_not_made` in `crates/programs/client/src/output/partitions.rs`.

**Cost.** One hidden folder for each export with `--request-id` or `--replace-partitions`, which stays, and two more fsyncs for each partition that is swapped.
A reused request id is now refused for a plain folder too. An export by 0.2.0 left no receipt, so its retry still replaces its partitions, once.

**Receipts were files at first.** DuckDB's `out/**` then failed on any folder whose partitions had been replaced, and Polars failed on the record
of a killed client, which stays if that job is never retried. Both read hidden files, so a receipt is now made of folders alone. The test is
`replacing_partitions_leaves_no_file_but_those_of_the_rows` in `crates/programs/cli/tests/storage/publishing.rs`.

**Receipts outlived the rows.** `rm -r out/*` leaves hidden names, so every rerun of a backfill then exited with 0 and left the folder empty. Receipts
now count only while the folder has something that readers see, and a command that skips its write says so. A partition that was deleted from among
others stays deleted, as a table that was dropped does. The tests are `a_folder_that_was_emptied_is_written_again` and
`clients_that_fill_an_emptied_folder_take_turns`.

**Discarding the receipts brought the bug back.** A folder was emptied, a new request wrote the corrected day, and a late retry of the old one replaced it
and exited with 0. Each discarded receipt now leaves a marker, in which a new job records that it came later. The marked job may still add its
partitions, but is refused if one exists. Reruns among themselves take effect in the order in which they are run. The test is
`a_retry_from_before_a_folder_was_emptied_leaves_newer_partitions_alone`.

**A plain export into the emptied folder removed the markers too.** Its new folder now brings one for each earlier job. The test is
`a_late_retry_leaves_a_plain_export_into_an_emptied_folder_alone`.

**The markers had no order, and a failed export lost them.** After the later of two requests was rerun, a late retry of the earlier one still replaced its
rows. A plain export also removed the receipts just before its rename. One rule has replaced the markers: a job gets a number at its first write, and
keeps it. A rerun puts that number in each partition that it writes, so the number is swapped with the rows. It replaces a partition with a lower number,
skips one with a higher number, and is refused if one has none. A plain export copies the receipts to its new folder, and exchanges the two under the lock.
The cost is one empty hidden folder and one fsync for each partition of a rerun.

The tests are `reruns_into_an_emptied_folder_keep_the_order_of_their_first_runs`, and `a_failed_export_into_an_emptied_folder_keeps_its_receipts` in
`tools/reproductions/output.py`. Finding a partition's writer by the names of its files was rejected, because two jobs with equal rows can use the same name.

**A receipt made an emptied folder look used.** After `rm -r out/*`, the retry of a request that had read the folder was refused, and so was a new Delta table there.
Both now ignore receipts. The test is `the_receipt_of_an_emptied_folder_does_not_count_as_its_contents`.
That first ignored all hidden names, which a glob can read, so changed input could count as deleted. The test is `a_reused_request_id_is_refused_if_its_hidden_input_has_changed`.

**A Delta table's log knows nothing of the folder's receipts.** So once the folder had become a table, a late retry replaced newer partitions there. A job that has a receipt
and no commit is now refused, and needs a new request id. The test is `a_late_retry_does_not_change_the_delta_table_that_its_folder_has_become` in `tools/reproductions/output.py`.
That was first checked only when the command started. Each attempt to commit now checks it against the version that it builds on, as
`a_late_retry_does_not_change_a_delta_table_that_is_made_while_it_runs` shows.
