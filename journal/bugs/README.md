# Notes on bugs

Each note gives a bug's cause, its fix and its test. The design decisions are in [the journal](../README.md).
The full notes of [0.2.1](release-notes-0.2.md) and [0.3.1](release-notes-0.3.md) say how a user can tell whether each bug struck.

## Bugs found before 0.2.0

- By the tool that found them: [the differential test](early-answers.md), [the simulators](early-simulator.md) and
  [the audit](early-audit.md).
- By area: [reading input](early-input.md), [the scheduler](early-schedule.md), [the control plane](early-control.md),
  [the worker, the network and storage](early-worker.md), [security](early-security.md) and
  [the terminal](early-terminal.md).

## The bugs of 0.2.0

Each has its own entry, with the cost of its fix. Numbers up to 137 are those of the audit of `bdc434ae`. A bug with a higher number, or with none, was found while the fixes were checked, and some numbers are unused.
See also [format version 11](../format-version-11.md), [the checks of the promises](../promise-checks.md), [that of changes, passes and direct output](../promise-check-changes.md), [the tests that were replaced](../replaced-tests.md) and [what the fixes cost](../cost-of-the-fixes.md).

| Bug | What was wrong |
|---|---|
| 1 | [Replacing a table with rows computed from it erased the inserts that were confirmed meanwhile](replacing-a-table-erased-inserts.md) |
| 2 | [With the plug-in, a Spark job that overwrote its own input deleted it first](spark-overwrite.md) |
| 3 | [An old disk voted at once if the other workers' disks had been replaced since](old-disk-among-replaced-workers.md) |
| 4 | [Replicas that came to share a failure domain were never moved apart](replicas-in-one-failure-domain.md) |
| 5 | [A late retry put old partitions back over newer ones](late-retry-replaces-newer-partitions.md) |
| 240 | [A late retry replaced newer rows of a Delta table that had been deleted and made again](late-retry-into-a-deleted-delta-table.md) |
| 236 | [A late retry replaced newer rows in S3 after a Delta log had been deleted](late-retry-into-a-deleted-delta-log-in-s3.md) |
| 6 | [`--replace-partitions` deleted live files of Delta, Hudi and Structured Streaming tables](replacing-partitions-of-a-table-format.md) |
| 7 | [The client deleted the data files of a Delta commit that was stored](delta-files-deleted-after-commit.md) |
| 8 | [A closed pipe gave exit code 0 although the work was not done](closed-pipe.md) |
| 9 | [A reused request id gave exit code 0 and wrote nothing](reused-request-id-skips-a-write.md) |
| 10 | [One INSERT made a table with an all-NULL column unreadable](insert-into-a-column-of-nulls.md) |
| 11 | [Inserts could make a table too long to open](table-too-long-to-open.md) |
| 12 | [A saved duration came back as a BIGINT of microseconds](saved-durations.md) |
| 13 | [`min` in the client gave the first value, and not the least](min-in-the-client.md) |
| 14 | [The ORDER BY of a CTE or a subquery was dropped under an outer LIMIT](order-of-a-subquery.md) |
| 15 | [A filter on a float that was cast to DECIMAL pruned rows that matched](pruning-through-a-cast-to-decimal.md) |
| 16 | [The plug-in took UNPIVOT and sliding windows for grouping sets](spark-unpivot.md) |
| 17 | [An Iceberg partition column whose name Avro does not allow was NULL](iceberg-partition-names.md) |
| 18 | [The plug-in read an Iceberg column as NULL if its name had a space, a hyphen or a leading digit](spark-iceberg-column-names.md) |
| 19 | [One file that held a Hive partition column made it NULL in all the others](partition-column-in-some-files.md) |
| 20 | [`--replace-partitions` doubled a partition whose folder spelled its value in another way](partition-spelled-differently.md) |
| 21 | [An unfinished partitioned export in S3 was read as a table](unfinished-export-read.md) |
| 22 | [A decimal parameter in Flight SQL rounded the column that it met](decimal-parameter.md) |
| 23 | [A moving sum, average or deviation of floats depended on rows outside its frame](moving-aggregates-of-floats.md) |
| 24 | [`ORDER BY day RANGE 7 PRECEDING` covered seven months](offsets-of-range-frames.md) |
| 25 | [Arguments and clauses of function calls were silently ignored](ignored-parts-of-calls.md) |
| 26 | [A job's result gained the rows that were later inserted into its table](result-gains-inserted-rows.md) |
| 28 | [One worker that kept restarting stalled a job until its time bound](restarting-worker-stalls-jobs.md) |
| 29 | [Concurrent readers of a healthy cluster failed with "no replica could be read"](readers-fail-at-the-connection-limit.md) |
| 30 | [A cluster whose saves filled its disks stopped, and could not drop a table](saves-fill-the-disks.md) |
| 31 | [A query that named a table many times took every worker over its cap](table-named-many-times.md) |
| 32 | [A malformed plan of 81 bytes took each leader over its cap](plan-with-many-parts.md) |
| 33 | [A job older than an hour failed at a new leader that had none of its output](old-job-failed-at-a-new-leader.md) |
| 34, 144 | [A leader behind a bad link declared healthy workers dead until the job failed](leader-behind-a-bad-link.md), of which 144 is partly open |
| 35 | [Founders with empty disks founded a second cluster, or waited for ever](second-cluster.md), which [`cluster init`](../cluster-init.md) ended |
| 36 | [A backup from when the cluster had one worker led a cluster of its own](copy-of-a-sole-member-led-alone.md), which [fixed sizes](../three-members.md) ended |
| 37 | [Two builds with one version number shared a job, which gave a wrong answer](builds-of-one-release-mixed.md) |
| 38 | [The retry of a job that had replaced one of its inputs was refused, with advice to run it again](retry-of-an-incremental-rollup-refused.md) |
| 39 | [A replica that the file system reported as corrupt still counted](unreadable-replica-still-counts.md) |
| 40 | [Replicas with different bad pages were neither read nor repaired](replicas-with-different-bad-pages.md) |
| 41 | [Files that could not be repaired starved the repair of others](repair-starved.md) |
| 42 | [`recover` left out an insert whose commit no log recorded](recover-omits-an-insert.md) |
| 43 | [Two jobs of one statement could disagree about a table that was empty](empty-table-in-two-jobs.md) |
| 44 | [A request id that was reused after an insert into its input gave the old answer](request-id-ignored-inserts.md) |
| 46 | [Delta settings that were spelled `True` or `Name` were ignored](delta-settings-in-another-case.md) |
| 47 | [An export to S3 deleted a finished export below it](export-deletes-export-below-it.md) |
| 48 | [`--save` with `--output` could export another statement's rows](save-exports-other-rows.md) |
| 49 | [A reader that paused missed a partition that was being replaced](paused-reader-misses-a-partition.md) |
| 50 | [One client's clean-up made a client on another machine publish part of its result](clean-up-on-another-machine.md) |
| 51 | [The export of `examples/nightly.sh` could be lost in a power cut after exit code 0](nightly-export-not-synced.md) |
| 52 | [The example pipeline kept the totals of a day whose scans had all been withdrawn](pipeline-empty-day.md) |
| 53 | [A bit that flipped in a staged export was published, and nothing could notice](exported-pages-without-checksums.md) |
| 54 | [A slow attempt doubled the rows of a finished folder in S3](slow-attempt-doubles-rows.md) |
| 55 | [A store that ignored conditional writes lost Delta commits silently](store-without-conditional-writes.md) |
| 56 | [Adding days to an instant failed or was an hour off when the clocks change](days-added-to-an-instant.md) |
| 57 | [Correlated aggregates mishandled HAVING, ANY and ALL](conditions-on-correlated-aggregates.md) |
| 58 | [INSERT did not cast as CAST does, and stored other values](casts-of-an-insert.md) |
| 59 | [A percentile in the client was cut to six digits](percentiles-in-the-client.md) |
| 60 | [`DROP TEMPORARY TABLE t` dropped the saved table](drop-temporary-table.md) |
| 61 | [`events` and `EVENTS` in one statement could be two versions of the table](spellings-of-a-table.md) |
| 62 | [Two uses of a CTE with LIMIT saw different rows](ties-under-the-limit-of-a-cte.md) |
| 63 | [Some expressions differed between the workers and the client](types-on-the-workers-and-in-the-client.md) |
| 64 | [`INTERVAL 30 MINS` was 30 seconds, `1_000` was 1, and other text was misread](misread-text.md) |
| 65 | [An alias captured an outer column, and INTERSECT kept the left side's type](outer-columns-and-set-operations.md) |
| 66 | [A Delta log that lacked its first commits was replayed anyway](truncated-delta-log.md) |
| 67 | [An Iceberg folder with two histories was read at the old one](iceberg-folder-with-two-histories.md) |
| 68 | [A table that had moved from Delta to Iceberg was still read as Delta](folder-of-both-table-formats.md) |
| 69 | [A UUID column never equalled its text](uuid-compared-with-text.md) |
| 70 | [Equality deletes were missed after a partition column was widened](equality-deletes-after-widening.md) |
| 71 | [Equality deletes were missed in imported files](equality-deletes-in-imported-files.md) |
| 72 | [An Iceberg branch was read with an old schema](schema-of-an-iceberg-branch.md) |
| 73 | [The data folder of a large Iceberg table in S3 was read as plain files](large-iceberg-table-in-s3.md) |
| 74 | [A Parquet file of another table was counted among many files](unrelated-parquet-file.md) |
| 75 | [One pair of names that differed in case made other columns NULL](one-pair-of-spellings.md) |
| 76 | [Delta's column mapping made a column NULL in files that spelled it in another case](delta-physical-names-in-any-case.md) |
| 77 | [An imported Iceberg partition column of floats was NULL](imported-partition-of-floats.md) |
| 78 | [A struct's field was NULL where another file had no struct](field-of-a-conflicting-struct.md) |
| 79 | [The CSV escape removed other backslashes too](csv-escape-before-other-characters.md) |
| 80 | [An Iceberg manifest that was cut short was taken as whole](truncated-iceberg-manifest.md) |
| 81 | [An S3 key with brackets read another object](s3-key-with-brackets.md) |
| 82 | [An S3 listing that ended early was taken as whole](s3-listing-that-ends-early.md) |
| 83 | [A Delta timestamp partition with no offset was shifted by the time zone](delta-partition-time-without-offset.md) |
| 84 | [With the plug-in, a subquery could see another Delta version than its query](spark-delta-subquery.md) |
| 85 | [The plug-in dropped a `repartition` or `coalesce` that Spark keeps above an aggregation](spark-partitioning.md) |
| 86 | [`to_pandas()` rounded BIGINTs in a column that had a NULL](pandas-integers.md) |
| 87 | [Python returned part of a failed query as a success if SIGCHLD was ignored](python-lost-exit-code.md) |
| 88 | [The fallback to Spark read a newer Iceberg snapshot than its query](spark-fallback-snapshot.md) |
| 89 | [Flight SQL cut a parameter in nanoseconds to microseconds](nanosecond-parameter.md) |
| 90 | [`inputFiles()` was empty after an aggregation that was pushed down](spark-input-files.md) |
| 91 | [The plug-in let two keys of a CUBE become one](spark-equal-keys.md) |
| 92 | [The plug-in's values differed from Spark's where a given schema contradicted a file](spark-contradicting-schema.md) |
| 93 | [One statement or parameter could end the gateway](parameters-ended-the-gateway.md) |
| 94 | [An Iceberg catalog's secrets appeared in errors](catalog-secrets-in-errors.md) |
| 95 | [An S3 session token appeared in errors and reports](session-token-in-errors.md) |
| 96 | [A job could read a worker's key through its real path](keys-behind-links.md) |
| 97 | [Small requests could take the gateway to gigabytes](requests-inflated-the-gateway.md) |
| 98 | [The gateway read a table's metadata outside its allowed paths](metadata-outside-allowed-paths.md) |
| 99 | [Private rows were left open to other users of the client's machine](rows-open-to-other-users.md) |
| 100 | [A change of one worker's release or memory voided the restart markers](new-details-voided-restart-markers.md) |
| 102 | [Workers could not start while an allowed mount hung, and never saw one that came late](allowed-paths-were-resolved-at-start.md) |
| 101 | [With a request id, planning waited for ever on a hung mount](request-id-on-a-hung-mount.md) |
| 104 | [A query from Python hung if standard input was closed](python-closed-standard-input.md) |
| 107, 147 | [Many lasting broken links were found one timeout at a time](many-broken-links.md) |
| 106 | [A worker whose disk hung ignored SIGTERM](hung-disk-ignored-sigterm.md), which is partly open |
| 105 | [One worker whose mount hung held up each export for 300 s](hung-worker-holds-up-an-export.md) |
| 109 | [As many table files as are allowed took a worker of 64 MiB to 78](start-with-many-replicas-exceeded-the-cap.md) |
| 110 | [A job of very many tasks took a worker over its cap](many-finished-tasks.md) |
| 112 | [Jobs were refused for a full queue](full-queue.md) |
| 143 | [Clients that had given up kept an empty queue full](full-queue.md) |
| 113 | [A wrong estimate of disk space refused a job that fits](refused-for-a-wrong-estimate.md) |
| 114 | [One worker with more cores failed jobs that the others could run](worker-with-more-cores.md) |
| 111 | [The code that only the worker runs was not counted, and took it over its cap](unshared-code-exceeded-the-cap.md) |
|  | [The audit took its own memory for a worker's](audit-measured-itself.md) |
|  | [A test of the plug-in could take another thread for a worker that had ended](reused-process-id-in-a-test.md) |
| 111 | [The smallest worker had no margin for its code, and its test added up two moments](no-margin-for-code.md) |
| 221 | [A flood beside a wide query took a small worker over its cap](flood-beside-a-wide-query.md) |
| 246 | [A full catalog beside a wide query took a small worker over its cap](full-catalog-beside-a-wide-query.md) |
| 115 | [A join that used a dimension's TIMESTAMPTZ failed outside UTC](instants-of-a-dimension.md) |
| 116 | [The retry of a finished write failed](retry-of-a-finished-write.md) |
| 242 | [Hidden files in an emptied input folder got a retry refused](hidden-files-refused-a-retry.md) |
| 118 | [A job that succeeded alone failed beside large plans](job-fails-beside-large-plans.md) |
| 119, 157 | [A percentile failed if the holders of its first job's result were lost](lost-intermediate-result.md) |
| 120 | [A reader with a lease failed when the replicas moved](reader-fails-when-replicas-move.md) |
| 121 | [Valid Iceberg tables were refused](valid-iceberg-tables-refused.md) |
| 122 | [A broken connection to a Delta log in S3 was not retried, or panicked the planner](broken-connections-to-a-delta-log.md) |
| 123 | [A sort in the client failed with more memory and threads](sort-on-several-threads.md) |
| 124 | [The client's part of a query ignored its container's limit, and was killed](client-in-a-container.md) |
| 125 | [Each result that Python kept held a file descriptor](python-result-descriptors.md) |
| 126 | [Valid statements failed with DataFusion's internal messages](statements-that-datafusion-rejected.md) |
| 127 | [`CREATE TABLE IF NOT EXISTS` failed if another client created the table at the same moment](concurrent-create-if-not-exists.md) |
| 128 | [A wide pivot of mostly zero columns ran out of memory](wide-pivot-of-zeros.md) |
| 129 | [Hundreds of percentiles were accepted, and ran out of memory](many-percentiles.md) |
| 130 | [ORDER BY failed on keys that GROUP BY accepts](order-by-long-keys.md) |
| 131 | [The planner's own dictionaries got a job refused](dictionaries-made-a-plan-too-large.md) |
| 132 | [Large rows that came together made a Flight message that clients refused](flight-large-rows.md) |
| 133 | [AND, CASE and FILTER did not guard across joins, subqueries and windows](guards-across-joins.md) |
| 134 | [`recover` exited with 1 long after a damaged log had healed](recover-after-a-healed-log.md) |
| 135, 141 | [A death took over 5 s to be declared across a change of leader](silence-forgotten-with-the-leader.md) |
| 137 | [A bare majority stops after one machine reboots](bare-majority-reboot.md), which is open |
| 169 | [A worker died of SIGXFSZ at its limit on the size of a file](file-size-limit.md) |
| 170 | [A worker panicked at its limit on processes](process-limit.md) |
| 171 | [A sort of wide rows took a worker over its cap](fetch-buffers-outlived-the-fetch.md) |
| 159 | [An empty lake table hid that a request id was reused for other input](empty-table-hides-a-reused-request-id.md) |
| 160 | [Outside UTC, replacing a Delta partition whose time had no offset doubled it](delta-partition-of-an-unknown-zone-doubled.md) |
| 173 | [A busy gateway held more memory than documented](gateway-kept-freed-memory.md) |
| 220 | [A passing read error kept a file from being copied, and a drain then lost it](passing-error-lost-a-table.md) |
| 222, 223 | [A drain during a read error took the last replica away](drain-during-a-read-error.md) |
| 224 | [`cluster remove` took the last intact replica away](remove-took-the-last-intact-replica.md) |
| 158 | [Local times were written to a Delta table as if they were in UTC](delta-local-times-as-utc.md) |
| 241 | [`job wait` took the local times of an old client's job to be in UTC](job-of-an-old-client-taken-for-utc.md) |
| 139 | [A timestamp in the name of an exported partition had no offset](partition-time-without-offset.md) |
| 163 | [A guarded condition no longer shrank a dimension](guards-kept-a-dimension-large.md) |
| 164 | [A guarded equality was no longer a join's key](guards-made-a-join-quadratic.md) |
| 200 | [The check of a join's key left no room for its dimension](key-checks-filled-the-memory.md) |
| 204 | [`lag` by an offset of NULL gave the current row](lag-by-null.md) |
| 208 | [A month beside a day in a CASE was 30 days](month-among-alternatives.md) |
| 230 | [Days beside a difference of instants became 24 hours each](days-beside-elapsed-time.md) |
|  | [Computed days became 24 hours each in a sum with months](days-summed-with-months.md) |
| 161 | [Some subqueries that Spark answers were refused](subqueries-without-a-join.md) |
| 162 | [Some guards do not protect a join's key or a subquery](guards-of-a-sole-key.md) |
| 250 | [A condition that was NULL did not guard the next one](null-guarded-nothing.md) |
| 252 | [The client computed the select list before WHERE](select-list-before-where.md) |
|  | [A cluster waited for ever after a reboot in which a few workers changed addresses](moved-worker-could-not-recover.md) |
| 27, 45 | [A command exited with 1 or 2 after it had published](exit-code-after-publishing.md) |
|  | [A leader that had just been upgraded could declare itself dead](upgraded-leader-declares-itself-dead.md) |
| 347 | [A worker that returned with less memory could fail a running job](leader-applied-a-record-last.md) |
| 363 | [A running job kept the old failure domain of a worker](job-kept-a-failure-domain.md) |
| 364 | [A test expected a short job to exclude workers that had not tried a task](test-expected-an-exclusion-too-soon.md) |
| 140 | [A slow export to S3 took another job's folder for its own](slow-export-to-a-removed-folder.md), since [closed](../replacing-partitions.md) |
|  | [The workers' umask made an export unreadable](export-hidden-by-umask.md) |
|  | [The lengths of a Delta table's strings were not enforced](delta-string-lengths.md) |
| 155 | [A Delta table whose path had a percent escape could not be read](delta-path-with-an-escape.md) |
| 284 | [Rewriting a Delta table from itself erased commits that were made meanwhile](delta-rewrite-erased-appends.md) |
| 285 | [Rewriting a partition from itself deleted files that were added meanwhile](folder-rewrite-erased-new-files.md) |
| 286 | [A double gained digits in a Delta table's DECIMAL column](delta-decimal-from-a-double.md) |
| 287 | [A saved table gained a column from the name of the temporary folder](column-from-the-temporary-folder.md) |
| 288 | [A partition in the year 10000 made a Delta table unreadable](delta-partition-of-a-remote-year.md) |
| 289 | [The files of a table that came from structs disagreed after an insert](exported-table-of-structs.md) |
| 290 | [The refusal to change an external table showed its catalog's password](password-in-a-refused-change.md) |
| 243 | [Rewriting a partition from itself deleted a file that was added during the swaps](file-added-during-the-swaps.md) |
| 291 | [`job wait` erased commits to a table that its job had read](job-wait-erased-commits.md) |
| 294 | [A reused request id missed a change of the types in a list of files](reused-id-with-other-declared-types.md) |
| 238 | [A reused request id missed a change of a lake table's columns](reused-id-after-a-schema-change.md) |
| 295 | [A script that ended in `SET TIME ZONE` ignored `--output` and `--save`](script-that-ends-in-set.md) |
| 296 | [`EXPLAIN (ANALYZE)` ran nothing](explain-options-in-parentheses.md) |
| 292 | [Rewriting a Delta table from itself erased a new table in its place](delta-rewrite-of-a-replaced-table.md) |
| 293 | [Rewriting a folder from itself erased another that had been moved to its place](folder-rewrite-after-a-move.md) |
| 298 | [A rewrite that lost a race for its version was reported as in doubt](refused-rewrite-was-in-doubt.md) |
| 299 | [`job wait` made the export that had been refused as outdated](job-wait-after-a-refused-rewrite.md) |
| 244 | [A script erased commits to an output that an earlier statement had read](script-erased-commits.md) |
| 245 | [A rewrite of a plain folder can undo what another program does just before the swap](late-writer-of-a-plain-folder.md), since [closed](../replacing-partitions.md) |
| 340 | [`job wait` did not recognize its input behind a link](job-wait-behind-a-link.md) |
| 341 | [A file that was written just before a swap was lost after a kill, or counted twice](late-file-of-a-killed-rewrite.md) |
| 342 | [The retry of a half-done rewrite was refused](retry-of-a-half-done-rewrite.md), since [closed](../replacing-partitions.md) |
| 369 | [The rest of a half-done rewrite could erase a newer file](retry-after-a-link-to-a-swapped-file.md) |
| 370 | [A retry exited with 1 although its request had written the output](exit-code-1-beside-a-written-output.md) |
| 371 | [The rest of a half-done rewrite could erase a folder that had been moved in](retry-after-a-folder-was-moved-in.md) |
| 372 | [The retry of a rewrite skipped partitions whose files kept their names](swap-of-an-equal-result.md) |
| 373 | [A retry that could not finish a half-done rewrite invited a new request id](failed-retry-of-a-half-done-rewrite.md) |
| 374 | [The late file of a killed rewrite was deleted after a copy or a move](late-file-after-a-move.md) |
| 375 | [Undoing a swap erased a file that another program had added](undone-swap-erased-a-file.md) |
| 376 | [Only the same user removed the folder of a killed rewrite](staging-folder-of-another-user.md) |
| 377 | [A killed rewrite's folder stays while it has the only copy of some rows](staging-folder-that-is-still-needed.md), since [closed](../replacing-partitions.md) |
| 490 | [A rewrite brought back a partition that had been removed](rewrite-of-a-removed-partition.md) |
| 491 | [The retry of a rewrite copied whatever stood in the staging folder](retry-copied-a-planted-file.md) |
| 492 | [The clean-up of staging folders followed a link](clean-up-followed-a-link.md) |
| 493 | [A slow clean-up removed the only copy of a half-done rewrite](clean-up-of-a-folder-listed-too-early.md) |
| 494 | [The staged files of a half rewritten folder were removed while it was moved aside](staged-files-of-a-moved-folder.md) |
| 495 | [An overlapping attempt exited with 2 beside a half-done rewrite](exit-code-2-beside-a-half-done-rewrite.md) |
| 496 | [A link could still lead the clean-up into another folder](clean-up-raced-by-a-link.md) |
| 497 | [A folder whose swaps had been undone passed for half rewritten](kill-after-an-undone-rewrite.md) |
| 498 | [A rewrite brought back the partitions of a folder that had been left empty](rewrite-of-an-emptied-folder.md) |
| 499 | [A staging folder that was moved during a clean-up lost the only copy of some rows](staging-folder-moved-during-the-clean-up.md) |
| 515 | [Replacing a partition deleted what was mounted in it](mount-point-in-a-partition.md) |
| 516 | [An undone rewrite passed for half done if its staged output could not be renamed](failed-rename-after-an-undone-rewrite.md) |
| 517 | [A staging folder with deeply nested folders was never removed](deeply-nested-staging-folder.md) |
| 518 | [A rewrite brought back a folder that had been removed or moved](rewrite-of-a-removed-folder.md) |
| 519 | [A linked partition was refused for a mount point in its target](mount-point-behind-a-linked-partition.md) |
| 520 | [What was mounted in a partition just before its swap was deleted](mount-just-before-a-swap.md) |
| 521 | [A partition with a mounted file is replaced, and its staging folder stays](mounted-file-in-a-partition.md), since [closed](../replacing-partitions.md) |
| 522 | [An output that cannot be renamed over fails only after the job](output-that-cannot-be-renamed-over.md), since [closed](../replacing-partitions.md) |
|  | [`table get` appended to a Delta table](table-get-appended.md) |
|  | [A Delta commit in doubt was called safe to repeat without a request id](unsafe-advice-to-repeat.md) |
|  | [An Iceberg manifest list that was cut short was taken as whole](truncated-iceberg-manifest-list.md) |
|  | [An upload failed if two holders of one file died before its commit](upload-fails-when-holders-die.md) |
|  | [Jobs that each fitted in the leader together took it over its cap](running-jobs-add-up.md) |
|  | [Sums of floats and averages in the client were rounded at each step](rounded-sums-in-the-client.md) |
|  | [The plug-in read a bucket at another store than Spark did](spark-bucket-endpoints.md) |
|  | [The plug-in took whatever files Spark found for a job's whole result](spark-incomplete-result.md) |
|  | [The plug-in wrote unencrypted temporary files for an application that encrypts its own](spark-io-encryption.md) |
|  | [The tags and branches of an Iceberg table of format version 1 were not found](references-of-iceberg-version-1.md) |
|  | [A BINARY partition column that `deltalake` wrote was read as the text of its escapes](escaped-bytes-of-a-delta-partition.md) |
| 264 | [A filter on strings missed rows of a table that PyIceberg wrote](long-strings-in-iceberg-bounds.md) |
| 265 | [A filter missed the rows of files that were imported into an Iceberg table](bounds-of-imported-iceberg-files.md) |
| 266 | [A filter on strings missed rows of a Delta table that `deltalake` converted](long-strings-in-delta-bounds.md) |
| 267 | [A filter missed rows at the bounds that older releases of Delta wrote](bounds-of-older-delta-writers.md) |
| 268 | [A glob read files that it should have left out](globs-that-read-too-much.md) |
| 269 | [A Delta commit whose file was empty was skipped](empty-delta-commit.md) |
| 270 | [A folder `år=1` and a column `År` were two columns](folder-and-column-in-another-case.md) |
| 271 | [One ambiguous name made a Delta table unreadable](ambiguous-name-in-a-delta-table.md) |
| 272 | [NULLs in an imported Iceberg file were read as its partition's value](nulls-in-an-imported-partition.md) |
| 273 | [A filter on strings still missed rows of some converted Delta tables](unrecognized-delta-conversions.md) |
| 300 | [A filter on strings missed rows of an imported file that had an Iceberg name](imported-file-with-an-iceberg-name.md) |
| 301 | [NaN and long strings in an imported Iceberg file were read as its partition's value](values-outside-an-imported-partition.md) |
| 302 | [The folders `k=2027-01-1` and `k=2027-01-01` were one group](folder-with-a-short-date.md) |
| 303 | [The option `types` hid the conflicts of other columns](stated-type-hid-other-conflicts.md) |
| 420 | [A folder that a path left through `..` gave its value to a column](folder-left-by-two-dots.md) |
| 421 | [The glob `[^a]` read the file that it was meant to leave out](caret-in-a-glob.md) |
| 422 | [A file named `a.tsv.csv` was taken to be separated by tabs](csv-converted-from-tsv.md) |
| 423 | [A REST catalog could be asked for another table than the one that was named](names-in-a-catalog-url.md) |
| 424 | [A folder whose date was followed by a space was grouped with that date](folder-with-a-date-and-a-space.md) |
| 425 | [A stated DECIMAL with a huge negative exponent was read as zero](stated-decimal-with-a-huge-exponent.md) |
| 426 | [The files of `table get` could have different types for one column](table-get-with-mixed-types.md) |
| 427 | [One value of a Delta `CHAR(n)` column could form two groups](delta-char-padding.md) |
| 428 | [A `CHAR(n)` in Spark's Parquet files was not padded](parquet-char-padding.md) |
| 429 | [A repeated JSON key kept the fields of its earlier copy](repeated-json-key.md) |
| 430 | [A file named like `_k=1.csv` was read with its folder](hidden-file-with-an-equals-sign.md) |
| 431 | [A Delta partition of a year after 9999 could not be read](partition-with-a-remote-year.md) |
| 432 | [The files of `table get` could have both JSON and plain strings](table-get-with-json.md) |
| 433 | [A `CHAR` field of a Delta struct cannot be read once it is renamed](renamed-char-field.md) |
| 166 | [Damaged statistics in a Parquet footer lose rows through pruning](false-parquet-statistics.md) |
| 165 | [A file that is replaced by one of the same size and time is not noticed](file-replaced-with-the-same-time.md) |
| 434 | [The alias of a constant was padded beside a `CHAR`](char-beside-an-alias.md) |
|  | [Early dates that Spark 2 wrote were read in the wrong calendar](unmarked-calendar-of-spark-2.md) |
|  | [A wildcard silently left out the columns that only unsampled files or rows have](wildcard-omitted-unsampled-columns.md) |
|  | [A column named "a.b" answered for the field b of the struct a](column-with-a-dot-hid-a-field.md) |
|  | [A refusal spoke of a struct that no file had](message-named-a-missing-struct.md) |
|  | [A late JSON string was read as a number, and a deep key as NULL](late-json-strings-and-deep-keys.md) |
| 167 | [A CSV file with no header could lose its first row](first-row-taken-for-a-header.md), which [the model of inference](../inferring-text.md) ends |
|  | [An explicit list counted a file twice if it spelled its path in two ways](file-listed-by-two-paths.md) |
|  | [`EXPLAIN ANALYZE` with `--output` wrote nothing for a statement that ends in the client](explain-analyze-without-output.md) |
|  | [`FROM a, b RIGHT JOIN c` silently differed from Spark](comma-before-an-outer-join.md) |
|  | [`INTERVAL 24 HOURS` was an hour off Spark's value when the clocks change](hours-of-an-interval.md) |
|  | [`bool_and` and `bool_or` failed over a moving frame](boolean-aggregates-over-moving-frames.md) |
| 138 | [`table list` counted replicas that a restored worker had yet to fetch](unfetched-replicas-were-counted.md) |
|  | [`recover` took the files of old inserts for those of unknown jobs](recover-took-old-inserts-for-strays.md) |
| 108 | [A majority whose fsyncs took 5 s had no leader](slow-fsyncs-leave-no-leader.md), which is partly open |
| 117 | [A failed export could not be repeated on a busy cluster](results-dropped-early.md) |
|  | [A cluster could have more tables than it could list](too-many-tables-to-list.md) |
| 103, 142 | [A full catalog stopped queries of the tables that exist](full-catalog.md) |
| 136 | [A cluster whose workers all had new addresses waited for ever](all-workers-moved.md) |
| 145 | [A worker that could not read its log did not say what to do](unreadable-log.md) |
| 146 | [A disk that is lost just as two workers become three stops the cluster](disk-lost-as-two-become-three.md), which [fixed sizes](../three-members.md) ended |
|  | [Without TLS, a message that was corrupted on its way was believed](messages-without-checksums.md) |
|  | [`unix_timestamp(t, pattern)` moved an instant by the zone's offset](instants-converted-again.md) |
|  | [`unix_timestamp` read a timestamp without a zone in the session's zone](seconds-of-a-local-time.md) |
|  | [Jobs failed while live workers kept losing their runs](workers-that-keep-losing-runs.md) |
| 149 | [Jobs failed at their time bounds because they shared the slots](shared-slots-and-the-time-bound.md) |
| 150 | [Links that broke one after another left a job with one worker](intermittent-broken-links.md) |
| 151 | [A job with joins can outlast the promised time bound](joins-and-the-time-bound.md) |
| 152 | [A job stalls while the workers restart in turn](workers-that-restart-in-turn.md), which is open |
| 185 | [A long job fails if links time out faster than exclusions end](intermittent-broken-links.md) |
| 174 | [A read skipped a living holder that was shown as down](read-skipped-a-living-holder.md) |
| 231 | [A job fails while the leader alone is cut off from a file's holders](leader-cut-off-from-the-holders.md) |
| 232 | [A worker deleted a surplus replica that was the last intact one](surplus-replica-was-the-last-intact.md) |
| 233 | [A drain trusted an old replica on the move's target](move-trusted-an-old-replica.md) |
| 239 | [A move was reported although its fetch had failed](failed-fetch-was-reported.md) |
| 248 | [Jobs could not read a file whose last replicas were unlisted and had different bad pages](corrupt-unlisted-replicas.md) |
| 249 | [A drained worker can leave with replicas](drained-folder-keeps-replicas.md) |
| 380 | [A drain that moved nothing trusted replicas that no one had read](drain-that-moves-nothing.md) |
| 381 | [A drained worker deleted a replica between its removal and its exit](deletion-after-leaving.md) |
| 382 | [Fetches that keep failing starve the others of their worker](failing-fetches-starve-others.md) |
| 383 | [A job can fail at its time bound while every worker keeps losing runs](every-worker-loses-runs.md) |
| 384 | [A job failed if a drain left one worker while it ran](drain-to-one-worker.md) |
| 385 | [A save kept one replica although a second worker had joined](save-while-a-second-worker-joins.md) |
| 386 | [A query failed if the workers that were left shared one failure domain](query-left-with-one-failure-domain.md) |
| 235 | [A paused client exited with 1 although another had finished its request](paused-client-of-a-finished-request.md) |
| 237 | [Every retry exited with 4 if the output had been written before](unknown-outcome-on-every-retry.md) |
| 234 | [Wide queries after a burst of jobs took a small worker over its cap](wide-queries-after-a-burst.md) |
|  | [A job that ran out of time did not say why](causes-at-the-time-bound.md) |
|  | [A small job waited for a whole task when long jobs had every slot](small-job-behind-long-tasks.md) |
| 153 | [Requests without a token took the gateway to 380 MiB](requests-without-a-token.md) |
| 154 | [A job could read the runs of another worker on its machine](neighbours-runs-were-readable.md) |
|  | [Python called a script retryable after it had changed a table](python-script-after-a-write.md) |
|  | [A staging folder that could not be reached failed a Spark query](spark-unreachable-staging.md) |
|  | [A precision made a TIMESTAMPTZ a local time](precision-of-an-instant.md) |
| 156 | [A timestamp parameter without a zone became an instant](local-time-parameter.md) |
| 190 | [The plug-in listed a table's files earlier than Spark does](spark-moment-of-listing.md) |
| 191 | [`date_bin` read a time without a zone in UTC](origin-of-date-bin.md) |
| 251 | [`date_bin` put a summer Monday in the week before](bins-of-local-times.md) |
| 253 | [NOT bound too tightly before EXISTS](not-exists-before-a-test.md) |
| 254 | [A minus sign negated only the first field of an interval](negated-interval.md) |
| 255 | [`ORDER BY (2)` sorted by a constant](position-in-parentheses.md) |
| 256 | [A constant key of grouping sets was confused with its value](constant-key-of-grouping-sets.md) |
| 257 | [A number in a string was read as an interval of months](string-interval-without-a-unit.md) |
| 258 | [A join looked past the tables before a comma](names-across-a-comma.md) |
| 259 | [The workers converted a chain of unions in one step](types-of-a-chain-of-unions.md) |
| 260 | [A column named `current_date` gave today's date](column-named-like-a-function.md) |
| 261 | [Two aggregates over IN or EXISTS were refused](two-tests-of-subqueries.md) |
| 262 | [Some sorts and windows over a union were refused](sorted-union-of-repeated-keys.md) |
| 263 | [A part of a function's definition was taken for a key](definition-matched-a-key.md) |
| 315 | [`width_bucket` put a value on an edge in the bucket below](edge-of-a-bucket.md) |
| 316 | [A name that two results shared meant the first](name-of-two-results.md) |
| 317 | [A delimiter that overlapped itself was found in other places](overlapping-delimiters.md) |
| 318 | [`timestampdiff` counted a month more than Spark near the end of a month](months-from-the-end-of-a-month.md) |
| 319 | [`date_diff('week', …)` counted Mondays](weeks-between-dates.md) |
| 320 | [`overlay` with a negative length repeated characters](negative-length-of-overlay.md) |
| 321 | [`%x` and `%c` were American dates in `strftime`](whole-dates-of-strftime.md) |
| 322 | [A possessive quantifier was read as two quantifiers](possessive-quantifier.md) |
| 323 | [A quoted `position` swapped its arguments](quoted-function.md) |
| 324 | [Parts of a table in FROM or WITH were ignored](ignored-parts-of-a-table.md) |
| 325 | [`GROUP BY ALL` of constants gave a row for no rows](group-by-all-of-constants.md) |
| 326 | [A stray END dropped the rest of a statement](stray-end.md) |
| 327 | [The rewritten `width_bucket` lost its types](types-of-a-bucket.md) |
| 328 | [ORDER BY refused a column that USING had merged](order-by-a-merged-column.md) |
| 329 | [A minus was applied after `::`](minus-before-a-cast.md) |
| 353 | [`trunc` of a float overflowed](trunc-overflowed.md) |
| 354 | [`next_day` gave NULL for an unknown day](unknown-day-of-the-week.md) |
| 355 | [`regexp_count` missed an empty match after another match](empty-match-after-a-match.md) |
| 356 | [A negative position was a constant](negative-position.md) |
| 357 | [A fraction of a month or a day had a meaning of its own](fraction-of-an-interval.md) |
| 358 | [The epoch of a year was 360 days](epoch-of-a-year.md) |
| 359 | [Binary was cut and padded as text](binary-cut-as-text.md) |
| 360 | [The pattern `y` padded the year](padded-year.md) |
| 361 | [`strptime` read 69 as 2069](year-69.md) |
| 362 | [The pattern `y` put a plus before a year after 9999](plus-before-a-year.md) |
| 305 | [`nvl2` did not match a key of `IS NOT NULL`](nvl2-and-its-key.md) |
| 306 | [`dayname(t)` was refused beside a key of `CAST(t AS DATE)`](argument-that-is-not-a-key.md) |
| 307 | [A window did not partition by a constant key](window-over-a-constant-key.md) |
| 308 | [`GROUP BY ALL` left out a correlated subquery](group-by-all-and-a-subquery.md) |
| 309 | [A key with a subquery could not be written out again](subquery-key-written-twice.md) |
| 310 | [A column as the default of `lag` gave an obscure message](default-of-lag.md) |
| 311 | [A window over the ranks of one row was refused](window-over-ranks-of-one-row.md) |
| 312 | [The client could not return a constant interval](constant-interval-in-the-client.md) |
| 313 | [A constant key kept its value inside an expression](constant-key-inside-an-expression.md) |
| 314 | [A subquery that selected `current_date` hid the function](column-named-by-the-clock.md) |
| 400 | [The default of `lag` still changed the other rows](default-retyped-the-value.md) |
| 401 | [A default of `lag` that failed gave an internal message](default-that-fails.md) |
| 402 | [The default of `lag` over extracted seconds lost its fraction](default-of-extracted-seconds.md) |
| 403 | [An alias lost to a column that was only a part of a key](alias-of-a-part-of-a-key.md) |
| 404 | [A constant key that was named by its alias kept its value inside an expression](constant-key-by-its-alias.md) |
| 405 | [The negation of a key with IN or EXISTS was not read from that key](negated-key.md) |
| 406 | [HAVING read a column where Spark and DuckDB read its alias](hidden-alias-in-having.md) |
| 407 | [ORDER BY did not read an alias named `current_date`](alias-named-by-the-clock.md) |
| 408 | [NOT BETWEEN, and the two spellings of NOT IN, did not match their key](spellings-of-a-negated-key.md) |
| 409 | [`CASE x WHEN` and `ifnull` did not match their key](key-in-another-spelling.md) |
| 410 | [A constant key that was not spelled out in an expression kept its value](unwritten-constant-key.md) |
| 411 | [A constant key could not be compared with its alias](constant-key-beside-its-alias.md) |
| 412 | [The default of `lag` was still rounded if the field of `date_part` was computed](computed-field-of-seconds.md) |
| 413 | [The default of `lag` was refused beside unrelated seconds](default-beside-seconds.md) |
| 414 | [Two kinds of name are not found across parentheses](names-across-parentheses.md) |
| 415 | [The alias of a constant key could not be tested with IN, BETWEEN or LIKE](test-of-a-constant-key.md) |
| 416 | [HAVING could not repeat a rounded key that was named like its column](rounded-key-in-having.md) |
| 417 | [HAVING read a larger key where Spark and DuckDB read an alias](larger-key-in-having.md) |
| 418 | [HAVING took `left` with a negative length for a prefix](negative-length-in-having.md) |
| 419 | [An expression over an alias turned into another key](alias-inside-a-key.md) |
| 348 | [`lag` did not read a constant key](lag-of-a-constant-key.md) |
| 349 | [A retry that was refused blamed its input](refused-retry-blamed-its-input.md) |
| 350 | [A column of an enclosing query hid `current_date`](outer-column-hid-the-clock.md) |
|  | [With `AWS_ENDPOINT_URL_S3` set, the plug-in read from another store than Spark](spark-endpoint-variable.md) |
| 274 | [The plug-in read a column as NULL if the query spelled it in two ways](spark-two-spellings.md) |
| 275 | [The plug-in read the wrong field of an Iceberg file if the table had forgotten its history](spark-forgotten-iceberg-schemas.md) |
| 277 | [Python returned a drawn table as the result of a script whose rows were written](python-script-with-an-output.md) |
| 278 | [Python raised other exceptions than its own if the command could not be started](python-errors-before-the-start.md) |
| 440 | [A committed write could be reported as failed, and held its permit for a minute](write-ticket.md) |
| 441 | [The gateway reported a write as aborted if the cluster had forgotten its job](gateway-forgotten-write.md) |
| 442 | [Python returned an earlier statement's plan, or only a part of a plan](python-plan-of-a-script.md) |
| 443 | [Python returned no rows for `save=False`](python-destination-switched-off.md) |
| 444 | [Python misread some arguments, or raised other exceptions than its own for them](python-argument-types.md) |
| 445 | [A comment hid the SQL after a lone carriage return](comment-and-carriage-return.md) |
| 446 | [A `?` beside numbered parameters could take the wrong value](mixed-placeholders.md) |
| 447 | [A parameter of an extension type was taken for its integer](extension-type-parameter.md) |
| 448 | [The Airflow DAG rolled up the wrong day east of UTC, and skipped one each autumn](dag-time-zone.md) |
| 449 | [The Airflow DAG could run the nightly script twice at once](dag-overlapping-runs.md) |
| 450 | [Rows of parameters after the eighth message were dropped](parameters-cut-short.md) |
| 451 | [A cursor that is closed unread counts as a query for 60 s](cursor-closed-unread.md) |
| 452 | [A statement ran once for several empty rows of parameters](empty-rows-of-parameters.md) |
| 453 | [A task of the Airflow DAG that timed out left its command running](dag-timeout-leaves-a-child.md) |
| 454 | [The Airflow DAG was a day behind if Airflow made data intervals](dag-data-intervals.md) |
| 455 | [Drivers run a batch without parameters once, and JDBC ignores a rollback](what-drivers-do-not-send.md) |
| 276 | [Summer time ended for good with the year 2099](summer-time-after-2099.md) |
| 279 | [An instant after 2262 could not be formatted](formatting-late-instants.md) |
| 280 | [A zone or an offset in a parsed text could be misread](zones-in-parse-patterns.md) |
| 281 | [An offset was still misread if the pattern was not a constant](zones-in-computed-patterns.md) |
| 365 | [`date_format` could not print the offset of a TIMESTAMP in UTC](formatting-an-offset.md) |
| 366 | [`unix_timestamp` with a pattern rounded down before 1970](fraction-before-1970.md) |
| 367 | [The default of `lag` changed the type of its result](type-of-a-default.md) |
| 368 | [Some texts could not be parsed by a pattern](pattern-without-a-day.md) |
| 390 | [`yy` and offsets of early times were not Spark's](formatting-early-times.md) |
| 391 | [A date was formatted as a midnight that the clocks skipped](hour-of-a-date.md) |
| 392 | [The client ordered intervals field by field](intervals-ordered-by-fields.md) |
| 393 | [A pattern read texts that Spark rejects](lenient-patterns.md) |
| 394 | [`to_date` kept the date of a time that the clocks skip](date-of-a-skipped-time.md) |
| 395 | [Four quotes in a date pattern gave two](four-quotes.md) |
| 396 | [`strptime` read other texts than DuckDB does](strptime-unlike-duckdb.md) |
| 397 | [`strptime` differed from DuckDB for some numbered weeks](weeks-in-strptime.md) |
| 398 | [`strptime` refused a no-break space](no-break-space-in-strptime.md) |
| 399 | [`strptime` did not apply PM to `%H`](pm-beside-a-24-hour-field.md) |
| 510 | [`strptime` refused `epoch`](words-in-strptime.md) |
| 511 | [HAVING could not repeat a key that was rounded to tens](key-rounded-to-tens.md) |
| 512 | [An alias beside a subquery is refused if a key has another subquery](alias-beside-a-subquery.md) |
| 513 | [HAVING cannot read an alias and the column that it hides](alias-and-column-in-one-condition.md) |
| 330 | [The plug-in aggregated a damaged file that Spark refuses](spark-crc-files.md) |
| 331 | [The fallback to Spark padded a LIKE on a CHAR column](spark-fallback-analyzed-twice.md) |
| 332 | [The plug-in read buckets that Spark skips](spark-skipped-buckets.md) |
| 333 | [The plug-in kept -0 in a constant key that was an array](spark-nested-constant-keys.md) |
| 334 | [The plug-in aggregated a page whose header was damaged](spark-page-headers.md) |
| 460 | [The plug-in read a dropped column in place of Iceberg's metadata column](spark-dropped-metadata-name.md) |
| 461 | [The plug-in counted the rows of a file whose footer was damaged](spark-damaged-row-count.md) |
| 462 | [The plug-in ignored `spark.sql.optimizer.metadataOnly`](spark-metadata-only.md) |
| 463 | [The plug-in read files beyond a table's declared buckets](spark-undeclared-buckets.md) |
| 464 | [The plug-in counted distinct values across buckets, where Spark counts within each](spark-distinct-by-bucket.md) |
| 465 | [The plug-in kept rows that Spark skips in a file of milliseconds](spark-filter-in-milliseconds.md) |
| 466 | [The plug-in read bytes of a fixed length as a string, which Spark refuses](spark-fixed-bytes-as-string.md) |
| 467 | [The plug-in kept rows that Spark skips in a file with a narrower decimal](spark-filter-on-a-narrow-decimal.md) |
| 468 | [The plug-in missed a setting that changed between planning and running](spark-settings-after-planning.md) |
| 469 | [The plug-in kept rows that Spark skips under a filter in October 1582](spark-filter-in-october-1582.md) |
| 470 | [The plug-in kept rows that Spark skips under NOT IN in a file with narrower integers](spark-list-on-a-narrow-integer.md) |
| 471 | [The plug-in read a column that Spark fills with the rows' positions](spark-row-index-column.md) |
| 472 | [The plug-in counted across buckets if two functions had the same distinct values](spark-two-distincts-by-bucket.md) |
| 473 | [A Spark query that has failed waits for its job](spark-failed-query-waits.md) |
| 474 | [The plug-in kept rows that Spark skips if its executors are in another time zone](spark-filter-across-time-zones.md) |
| 480 | [The drain of one of two workers did not end under steady load](drain-under-steady-load.md) |
| 481 | [A drain ended while the holder that stays was still replacing its damaged replica](drain-during-a-fetch.md) |
|  | [A common code was written as its rank](rank-in-place-of-a-code.md) |

## The bugs of 0.3.0

Numbers from 900 were found while the others were being fixed. Those still open are in [the known issues](../../docs/reference/known-issues.md).

| Bug | What was wrong |
|---|---|
| 601 | [A DELETE judged new rows by an older state of another table](tables-opened-in-turn.md) |
| 602 | [Another client's name hid a temporary table](temporary-table-hidden.md) |
| 603 | [`'scans'` hid the table `scans`](path-hid-a-table.md) |
| 604 | [DROP SCHEMA dropped a table of `public`](schema-adopted-a-table.md) |
| 605 | [The name of an expired temporary table meant a lasting one](expired-temporary-schema.md) |
| 606 | [A restarted change kept the path that its name no longer meant](restart-kept-a-remembered-path.md) |
| 607 | [A table of 0.2 was dropped as temporary](old-table-taken-for-temporary.md) |
| 608 | [`--save` made a second table](save-made-a-second-table.md) |
| 609 | [`partitions(t)` and a scan of `t` saw different inserts](partitions-before-an-insert.md) |
| 610 | [`information_schema` hid a table of 0.2](table-hidden-by-information-schema.md) |
| 611 | [A client could change another's temporary table](temporary-table-of-another-client.md) |
| 612 | [Two racing CREATE TABLEs made `Totals` and `totals`](two-spellings-created.md) |
| 613 | [A table outlived its schema](table-in-a-dropped-schema.md) |
| 614 | [RENAME reached a table that `--table` hides](rename-behind-a-flag.md) |
| 615 | [`LOCATION` mangled `@list.json`](location-of-a-list.md) |
| 616 | [`information_schema` failed in a large catalog](large-information-schema.md) |
| 617 | [One unreadable table failed `information_schema.columns`](unreadable-table-hid-all-columns.md) |
| 618 | [A struct's field in a subquery came from the enclosing query](field-of-the-enclosing-query.md) |
| 619 | [`public.orders.id` was a column of `staging.orders`](column-of-another-schema.md) |
| 620 | [A view read the columns of the statement that used it](view-read-the-enclosing-query.md) |
| 621 | [Which row won a tie depended on the columns that were read](ties-after-pruning.md) |
| 622 | [A subquery in VALUES truncated the other rows](subquery-in-values.md) |
| 623 | [`text "Message"` was a literal](column-named-like-a-type.md) |
| 624 | [`new.address.*` had the fields of `old.address`](star-of-another-struct.md) |
| 625 | [Two EXCEPTs of VALUES shared their rows](two-excepts-of-values.md) |
| 626 | [A joined UNNEST read the enclosing query's array](joined-unnest-of-the-enclosing-query.md) |
| 627 | [PIVOT dropped a column that was named like a unit](pivot-and-a-unit.md) |
| 628 | [PIVOT after a join pivoted only the last table](pivot-after-a-join.md) |
| 629 | [`INSERT INTO t (address.city)` set the column `city`](insert-into-a-field.md) |
| 630 | [A macro was a position or an alias in a key](macro-as-a-position.md) |
| 631 | [A macro ignored its parameter `current_date`](macro-parameter-named-like-a-function.md) |
| 632 | [The month-to-date example could not count by `version`](month-to-date-key-named-version.md) |
| 633 | [`struct` did not name a field after the field that it reads](names-of-struct-fields.md) |
| 634 | [`readings ->> n - 1` subtracted from the element](arithmetic-after-an-arrow.md) |
| 635 | [Two equal generators were one](two-equal-generators.md) |
| 636 | [A column and its alias were one key of a ROLLUP](key-beside-its-alias.md) |
| 637 | [`staging.orders.id` was an unknown column](column-with-a-schema.md) |
| 638 | [Views could be nested only 23 deep](depth-of-views.md) |
| 639 | [INSERT OVERWRITE took no columns after PARTITION](columns-after-partition.md) |
| 640 | [QUALIFY needed a window in its own condition](qualify-without-a-window.md) |
| 641 | [Two FILTERs that differed only in a subquery were refused](filters-with-subqueries.md) |
| 642 | [A MERGE's stored source lost its types](types-of-a-stored-source.md) |
| 643 | [MERGE changed a duration's length](unit-of-a-merged-duration.md) |
| 644 | [MERGE stored one field as another](merged-fields-by-position.md) |
| 645 | [INSERT OVERWRITE kept the NULL partition's rows](overwriting-a-typed-null.md) |
| 646 | [A CHAR column became a padded STRING in a cluster table](char-in-a-cluster-table.md) |
| 647 | [A sum inside a struct rounded the decimals beside it](sum-inside-a-struct.md) |
| 648 | [AT TIME ZONE converted in either direction](direction-of-at-time-zone.md) |
| 649 | [`timestampdiff` dropped the offsets of strings](offsets-in-timestampdiff.md) |
| 650 | [A TIMESTAMP column stored each client's local time](declared-timestamp-in-another-zone.md) |
| 651 | [A column declared as UUID held text](column-declared-as-uuid.md) |
| 652 | [A sum of days rounded the number beside it](sum-of-days.md) |
| 653 | [A rounded multiple of days was a duration](rounded-days.md) |
| 654 | [A nested default of `lag` changed the other rows](nested-default-of-lag.md) |
| 655 | [`OVER ()` lost its subquery's order beside another window](empty-over-beside-another-window.md) |
| 656 | [`unnest` in a select list lost its subquery's order](order-through-unnest.md) |
| 657 | [`string_agg(DISTINCT …)` was ordered as text](order-of-a-distinct-list.md) |
| 658 | [A correlated bitmap of no rows was NULL](correlated-bitmap-of-no-rows.md) |
| 659 | [An array of percentiles of no values was not NULL](percentiles-of-no-values.md) |
| 660 | [`percentile_disc(5 / 6)` took the sixth of six rows](rounded-fraction-of-a-percentile.md) |
| 661 | [PIVOT missed the values of a FLOAT column](pivot-of-a-float.md) |
| 662 | [A filter above EXCEPT added a row](filter-above-except.md) |
| 663 | [`ntile` of a NULL subquery was 1](ntile-of-null.md) |
| 664 | [Weekly bins started on Thursdays](default-origin-of-date-bin.md) |
| 665 | [The session's zone moved the bins of local times](bins-of-local-times-as-instants.md) |
| 666 | [`sequence` took 24 hours for elapsed time](sequence-of-24-hours.md) |
| 667 | [`from_unixtime` ignored its zone](zone-of-from-unixtime.md) |
| 668 | [A NaN made every field of a JSON text NULL](nan-in-json.md) |
| 669 | [`from_json` gave NULL where Spark converts](conversions-of-from-json.md) |
| 670 | [Equal JSON values were extracted as different texts](spelling-of-extracted-json.md) |
| 671 | [An arrow cut a nested time to milliseconds](arrow-on-a-nested-time.md) |
| 672 | [A cast of `doc -> key` saw its quotes](cast-of-extracted-json.md) |
| 673 | [Rounding a double added digits](rounding-added-digits.md) |
| 674 | [`trunc` made a FLOAT greater](trunc-of-a-float.md) |
| 675 | [`concat` of a NULL array was NULL](concat-of-a-null-array.md) |
| 676 | [`initcap` had no final sigma](final-sigma-in-initcap.md) |
| 677 | [Structs with other names met in a CASE](structs-with-other-names.md) |
| 678 | [A cast that rounds up ran before its guard](rounding-cast-before-its-guard.md) |
| 679 | [A request id lost the declared types of a new table](declared-types-with-a-request-id.md) |
| 680 | [A join's key failed although an earlier join had left no row](key-after-an-empty-join.md) |
| 681 | [A row beyond LIMIT failed the query](row-beyond-the-limit.md) |
| 682 and 944 | [A correlated subquery changed a nested -0, and refused months](outer-values-of-a-subquery.md) |
| 683 | [A lambda could not read an array of some hundred elements](lambda-over-a-long-array.md) |
| 684 | [`try_divide` failed for text with a fraction, and for an overflow](try-divide-failed.md) |
| 685 | [`sum`, `avg` and `median` refused durations](sum-of-durations.md) |
| 686 | [Usual calls of listed functions were refused](usual-calls-refused.md) |
| 687 | [A replacement discarded its own intent record, and exited with 0](replacement-discards-its-own-intent.md) |
| 688 | [Outside UTC, a replacement erased the partition of another hour](partition-of-the-wrong-hour.md) |
| 689 | [The retry of a killed export replaced a later correction](retry-of-a-killed-export-replaces-a-correction.md) |
| 690 | [A late retry replaced newer rows after the output had been removed](late-retry-after-the-output-was-removed.md) |
| 691 | [A redirected Iceberg commit was taken for a success](redirected-iceberg-commit.md) |
| 692 | [A commit named its files under a folder that they were not written to](iceberg-data-path-set-meanwhile.md) |
| 693 | [An INSERT committed to the table that had taken its name](iceberg-table-swapped-by-renames.md) |
| 694 | [A change was checked against the reads of a plan that never ran](reads-of-a-stand-in-plan.md) |
| 695 | [A lake table that was read under a second name was not checked](second-name-of-a-lake-table.md) |
| 696 | [An Iceberg INSERT was applied twice after a lost reply](iceberg-commit-sent-twice.md) |
| 697 | [Following a refusal's advice erased a Delta table's other days](advice-that-erases-a-delta-table.md) |
| 698 | [An INSERT was applied twice after a redirect and a long silence](insert-doubled-after-a-forgotten-redirect.md) |
| 699 | [An UPDATE started again after it had committed](delta-update-restarted-after-its-commit.md) |
| 700 | [`job wait` appended what its statement was to replace](job-wait-appends-a-replacement.md) |
| 701 | [A request id ignored a corrected view](request-id-after-a-view-changed.md) |
| 702 | [`partitions(t)` did not count as a read of the table](partitions-was-no-read.md) |
| 703 | [`table get` to S3 passed off an older copy as the present one](table-get-keeps-deleted-rows.md) |
| 704 | [An export that read its Delta table was logged as a blind append](export-was-a-blind-append.md) |
| 705 | [A list of files read a half-replaced folder](list-of-files-reads-a-half-replaced-folder.md) |
| 706 | [Another engine can miss a partition that is swapped while it lists it](other-reader-misses-a-swapped-partition.md) |
| 707 | [An empty export in S3 was read with a stalled export's file](empty-export-gains-a-stalled-file.md) |
| 708 | [A CHAR partition of 0.2 got a second folder](char-partition-doubled-after-upgrade.md) |
| 709 | [`job wait` confirmed a change that never committed](job-wait-confirms-an-uncommitted-change.md) |
| 710 | [A lake INSERT with other input passed for a retry](lake-retry-with-other-input.md) |
| 711 | [An interrupted retry denied its request's lake commit](interrupted-retry-denies-a-lake-commit.md) |
| 712 | [A failed attempt missed another that was between two jobs](failed-attempt-misses-one-between-jobs.md) |
| 713 | [An unknown outcome was shown as a failure](unknown-outcome-shown-as-failed.md) |
| 714 | [A paused client denied the folder that `job wait` had published](paused-client-denies-a-published-folder.md) |
| 715 | [A retry whose input was gone denied its export](retry-without-input-denies-its-export.md) |
| 716 | [A refusal called an unwritten export published](unwritten-export-called-published.md) |
| 717 | [`job wait --request-id` did not find a lake change](job-wait-misses-a-lake-change.md) |
| 718 | [The cluster did not know the request id of a tiny export](tiny-export-unknown-to-the-cluster.md) |
| 719 | [The retry of a MERGE was refused after its source gained a pruned partition](merge-retry-after-a-pruned-partition.md) |
| 720 | [The retry of an INSERT was refused after its table had been replaced](retry-after-its-table-was-replaced.md) |
| 721 | [The retry of an INSERT whose input was gone tried to print rows](unplanned-retry-prints-an-insert.md) |
| 722 | [A paused UPDATE was refused as malformed](swap-of-a-purged-version-called-malformed.md) |
| 723 | [An INSERT that was paused failed if its table was updated meanwhile](paused-insert-beside-an-update.md) |
| 724 | [An UPDATE that lost its leader and a race exited with 4](lost-race-after-a-lost-leader.md) |
| 725 | [A Delta commit that could not be written had an unknown outcome](full-disk-at-a-delta-commit.md) |
| 726 | [A result that nobody received was shown as succeeded](closed-pipe-shown-as-succeeded.md) |
| 727 | [The request id of a lake change could be used for another request](id-of-a-lake-change-reused.md) |
| 728 | [The retry of an export whose result was gone failed for good, without advice](no-advice-for-a-result-that-is-gone.md) |
| 729 | [A lost race spent a request id](request-id-spent-by-a-lost-race.md) |
| 730 | [After a conflict, an UPDATE waited for every INSERT into its table](update-waited-for-an-insert.md) |
| 731 | [A slow change of a lake table was starved](slow-lake-change-starved.md) |
| 732 | [Iceberg's CREATE TABLE IF NOT EXISTS failed in a race](race-to-stage-an-iceberg-table.md) |
| 733 | [Spark could not read an imported Iceberg table after a change](rewritten-manifest-of-version-1.md) |
| 734 | [An equality delete applied to rows that were imported later](equality-delete-of-later-imports.md) |
| 735 | [A rewrite moved the times of Delta partitions that have no offset](rewrite-moved-local-partition-times.md) |
| 736 | [A checkpoint dropped removals that the table had to keep](checkpoint-ignored-the-retention.md) |
| 737 | [Files of release 0.2 stayed in danger of VACUUM](old-paths-were-left-to-vacuum.md) |
| 738 | [Rows came back after `deltalake` had changed a partition such as Tromsø](partition-values-in-delta-paths.md) |
| 739 | [A renamed Iceberg column got a dropped column's values](two-columns-for-one-mapped-field.md) |
| 740 | [An added Iceberg column was NULL in files that were imported later](added-column-without-name-mapping.md) |
| 741 | [A file that Spark had removed was still read](removal-under-another-spelling.md) |
| 742 | [Spark's dynamic overwrite kept Tidewater's rows of a TIMESTAMP partition](spelling-of-partition-times.md) |
| 743 | [A checkpoint turned the bound 9999 into 1816](checkpoint-wrapped-remote-bounds.md) |
| 744 | [An export converted a time in a struct as if the session were in UTC](nested-times-exported-in-utc.md) |
| 745 | [A UUID in a struct was rewritten as plain bytes](nested-uuid-written-as-bytes.md) |
| 746 | [An INSERT stored NULL for an Iceberg column with a default](iceberg-write-default.md) |
| 747 | [Cut string bounds were recorded as full ones](cut-bounds-in-full-metrics.md) |
| 748 | [Spark's legacy mode moved the early dates that Tidewater had rewritten](early-dates-under-legacy-rebase.md) |
| 749 | [A commit that had lost its last lines was read as whole](delta-commit-cut-at-a-line.md) |
| 750 | [A truncated decimal below its type aborted the client](truncated-partition-value-out-of-range.md) |
| 751 | [A NULL struct passed the NOT NULL of its field](null-struct-with-a-required-field.md) |
| 752 | [A Delta writer feature was accepted and not honoured](unknown-delta-writer-features.md) |
| 753 | [A change feed under its older name was overlooked](older-name-of-the-change-feed.md) |
| 754 | [A partition's version missed a new field in an array](version-ignored-fields-in-arrays.md) |
| 755 | [OPTIMIZE did not compact a table partitioned by day(at)](optimize-mixed-hidden-partitions.md) |
| 756 | [A million equality deletes failed the job](equality-deletes-outgrew-a-task.md) |
| 757 | [A Delta table with a widened partition column could not be changed](widened-partition-column.md) |
| 758 | [A dropped partition column made INSERT fail if the first column was a struct](void-partition-of-a-struct.md) |
| 759 | [A Delta partition column could not start with an underscore](delta-partition-with-an-underscore.md) |
| 760 | [Adding a column of local times failed with no remedy](local-times-added-to-a-delta-table.md) |
| 761 | [A DELETE by long ids in JSON strings removed their neighbours](long-ids-compared-as-doubles.md) |
| 762 | [A CSV file with only a header rounded the numbers beside it](empty-column-rounds-its-neighbours.md) |
| 763 | [A JSON key outside the sample was taken from the enclosing query](late-key-bound-to-the-outer-table.md) |
| 764 | [A `replace` on another table's column changed a sum](type-from-the-words-of-the-query.md) |
| 765 | [Most text functions saw `31.01.2027` as `2027-01-31`](text-functions-of-rewritten-dates.md) |
| 766 | [Versions and shelf codes became dates](versions-read-as-dates.md) |
| 767 | [A stated DECIMAL settled what `1.200` means](stated-type-guessed-the-decimal-mark.md) |
| 768 | [One bad cell made TRY_CAST misread the others](try-cast-ignored-the-notation.md) |
| 769 | [A JSON field had another type inside its struct](json-field-with-two-types.md) |
| 770 | [Numbers in an array that the sample saw empty were text](late-numbers-in-an-array.md) |
| 771 | [`NULL` after the sample was missing in one column and a word in the next](late-null-marker.md) |
| 772 | [A field was NULL where its object was an array of objects](field-of-a-late-array.md) |
| 773 | [`event.*` left out a field after the sample](star-of-a-struct-lost-a-late-field.md) |
| 774 | [`SELECT *` dropped a late key `"log.level"`](late-key-with-a-dot.md) |
| 775 | [`SELECT *` dropped `"log.Level"` beside the field `log.level`](key-spelled-like-a-field.md) |
| 776 | [A map kept both values of a repeated JSON key](repeated-key-of-a-json-map.md) |
| 777 | [With `null=-999`, ` -999` was a number in some batches](padded-null-marker.md) |
| 778 | [`2027-01-31 16:00-20:00` became an instant](periods-read-as-offsets.md) |
| 779 | [A repeated local time was the later instant in a file, and the earlier in SQL](repeated-local-time-in-a-file.md) |
| 780 | [`1,5;2,5` without a header was split at its commas](decimal-comma-as-delimiter.md) |
| 781 | [One very long row made a column of numbers text](long-row-made-numbers-text.md) |
| 782 | [Totals in the first row, in the middle or after an index were data](totals-in-other-places.md) |
| 783 | [A first row with a word for a number was dropped as a header](word-for-a-number-in-the-first-row.md) |
| 784 | [The versions 1.1 and 1.10 were one number](two-versions-as-one-number.md) |
| 785 | [Durations in arrays were mixed across units](nested-durations-in-two-units.md) |
| 786 | [A collation inside an array or a map was ignored](collation-inside-an-array.md) |
| 787 | [A collation in an unsampled file was ignored](collation-outside-the-sample.md) |
| 788 | [Spark's legacy lists of arrays and of maps were misread](legacy-lists-of-lists.md) |
| 789 | [`cp -p` with another mode mixed two versions of a file](cp-p-with-another-mode.md) |
| 790 | [A file that Databricks had removed was read](databricks-removal-without-its-files.md) |
| 791 | [A UUID inside a struct was exported as bytes](parquet-types-of-nested-parts.md) |
| 792 | [Arrow could not read a table's backup as one dataset](categories-in-a-backup.md) |
| 793 | [A Parquet column without values was exported as INT](null-type-exported-as-int.md) |
| 794 | [A table whose lists were all empty could not be changed](table-with-only-empty-lists.md) |
| 795 | [A JSON object that was stated as a map kept a column for each key](stated-map-kept-its-fields.md) |
| 796 | [`table put` refused a struct of 200 fields](wide-struct-not-put.md) |
| 797 | [A `chmod` of the input failed a request for good](touched-input-spent-a-request-id.md) |
| 798 | [An upload was confirmed with no replica of a file](upload-confirmed-on-restored-disks.md) |
| 799 | [A new leader counted replicas that a restored disk had lost](new-leader-counted-lost-replicas.md) |
| 800 | [An empty folder vouched for an old disk](empty-folder-vouched-for-an-old-disk.md) |
| 801 | [A log that was cut at its damage was trusted at the next start](cut-log-trusted-at-the-next-start.md) |
| 802 | [An old folder voted after its copy had been trusted](trusted-copy-began-no-epoch.md) |
| 803 | [`cluster init` founded a second cluster while members were off](init-beside-silent-members.md) |
| 804 | [A rehearsal's logs vouched for a later recovery](rehearsal-vouched-for-a-recovery.md) |
| 805 | [`recover` vouched for an old backup](recover-vouched-for-a-backup.md) |
| 806 | [A backup of a sole member of 0.2 led alone](backup-of-a-sole-member-led-after-a-wait.md) |
| 807 | [A drained worker deleted a log whose vote was still needed](drained-worker-left-with-a-needed-vote.md) |
| 808 | [The advice to start an empty worker did not end the wait](advice-that-did-not-end-the-wait.md) |
| 809 | [A drain that began during a save never ended](drain-during-a-first-save.md) |
| 810 | [One broken link between followers held up a drain](drain-behind-a-broken-link.md) |
| 811 | [A worker with too little memory could neither join nor exit](worker-too-small-for-the-catalog.md) |
| 812 | [A removed worker could not restart after its program was replaced](removed-worker-lost-its-program.md) |
| 813 | [Repair alternated between two targets that could store nothing](repair-alternated-between-bad-targets.md) |
| 814 | [A join that a restart replayed counted as a replacement](replayed-join-replaced-a-member.md) |
| 815 | [A removal that had failed later removed a live worker](failed-removal-took-effect-later.md) |
| 816 | [The scrub never reached the last files of a worker that restarts](scrub-started-from-the-first-file.md) |
| 817 | [A worker could not restart on a disk that another program had filled](no-restart-on-a-full-disk.md) |
| 818 | [Two drains were accepted although their replicas did not fit together](two-drains-that-did-not-fit.md) |
| 819 | [A table with four replicas kept dead members in the cluster](four-replicas-kept-dead-members.md) |
| 820 | [`recover` brought back a dropped table](dropped-table-was-recovered.md) |
| 821 | [`recover` left out views, macros, schemas and remembered tables](recover-left-out-definitions.md) |
| 822 | [A removed worker forgot that it had been asked to stop](removed-worker-forgot-sigterm.md) |
| 823 | [An executor made a deleted data folder again, without its marker](executor-recreated-the-data-folder.md) |
| 824 | [`cluster up` started a local worker that the operator had removed](removed-local-worker-was-started.md) |
| 825 | [One reader kept every later version of a table](reader-kept-later-versions.md) |
| 826 | [In uneven racks, only the first table was rebalanced](only-the-first-table-was-rebalanced.md) |
| 827 | [OPTIMIZE did not join files that have different holders](optimize-kept-files-of-other-holders.md) |
| 828 | [An upload failed for one nearly full disk of three](upload-needed-a-nearly-full-disk.md) |
| 829 | [A full catalog refused the OPTIMIZE that would have made room](optimize-refused-in-a-full-catalog.md) |
| 830 | [A hot key took workers over their cap](sizes-of-every-source.md) |
| 831 | [A dead connection delayed a statement by five minutes](waiting-on-a-forgotten-connection.md) |
| 832 | [Consecutive shuffles in passes ran for half an hour](passes-that-multiply.md) |
| 833 | [A long task never ended while leaders kept changing](attempts-under-a-new-leader.md) |
| 834 | [Many window calls on a hot partition ran out of memory](carries-of-many-calls.md) |
| 835 | [Thirty ordered aggregates ran out of memory](derived-strings-of-a-step.md) |
| 836 | [`from_json` with a wide schema ran out of memory](absent-json-fields.md) |
| 837 | [Lists of broadcast files took the leader over its cap](file-lists-in-commands.md) |
| 838 | [Listing long views took the leader over its cap](replies-with-long-views.md) |
| 839 | [A hot range that started late went to one worker](hot-range-split-unmeasured.md) |
| 840 | [Dead idle connections made a client report that there was no leader](idle-connections-used-up-the-leader-timeout.md) |
| 841 | [One unanswered write to S3 failed a statement](silent-s3-write-not-repeated.md) |
| 842 | [An answer from S3 that was cut short failed a statement](cut-s3-answer-not-retried.md) |
| 843 | [A large cluster gave up on S3 sooner than a small one](outage-counted-by-attempts.md) |
| 844 | [No pass started if no whole run fitted a disk](run-larger-than-a-disk.md) |
| 845 | [Five medians failed for lack of disk](range-larger-than-a-disk.md) |
| 846 | [A result that could not fit failed late and without its size](result-larger-than-the-disks.md) |
| 847 | [A job failed while the holders of a file restarted](holders-that-restart.md) |
| 848 | [Sorting 1,000 columns ran out of memory](buffers-of-spilled-dictionaries.md) |
| 849 | [A printed result stayed for ten minutes after an election](release-during-an-election.md) |
| 850 | [A large broadcast lowered the limit on a row](row-limit-beside-a-broadcast.md) |
| 851 | [The shell dropped lines that were typed during a statement](shell-type-ahead.md) |
| 852 | [A failed dbt model lost its table](dbt-dropped-before-building.md) |
| 853 | [A failed seed left part of its rows](dbt-partial-seed.md) |
| 854 | [The gateway served its local cluster's key](gateway-serves-local-key.md) |
| 855 | [The gateway sent its catalog token to any address](catalog-token-sent-anywhere.md) |
| 856 | [A gateway followed links out of a table's folder](links-out-of-a-served-table.md) |
| 857 | [A gateway's user could remember a path that was spelled like a table](location-spelled-like-a-table.md) |
| 858 | [The gateway listed S3 outside its allowed paths](s3-listed-before-the-check.md) |
| 859 | [Other users could read a result that Spark staged](spark-staged-result-readable.md) |
| 860 | [An edited seed was rounded to its old type](dbt-edited-seed.md) |
| 861 | [A model's `predicates` were ignored](dbt-predicates.md) |
| 862 | [A seed's local times moved](dbt-seed-local-times.md) |
| 863 | [`dbt.datediff` counted whole units](dbt-datediff.md) |
| 864 | [`to_pandas` rounded nested integers](pandas-nested-integers.md) |
| 865 | [The shell changed the strings of a piped script](shell-edited-a-pipe.md) |
| 866 | [Python called an unknown write retryable without a request id](python-unknown-retryable.md) |
| 867 | [The shell exited with 1 although its statement had written](shell-exit-code.md) |
| 868 | [A value that did not fit its export was reported as a fault](export-error-kind.md) |
| 869 | [JDBC's `executeUpdate` returns -1 for an INSERT](jdbc-count-of-an-insert.md) |
| 870 | [A repeated request ended another's alert](alert-ended-by-a-repeat.md) |
| 871 | [A script's alert outlasted its successful second run](alert-for-a-temporary-table.md) |
| 872 | [The gateway reported no leader beside many running jobs](gateway-stale-beside-many-jobs.md) |
| 873 | [No example alert fired for members that died for good](alerts-missed-removed-members.md) |
| 874 | [The pipeline's night could not be finished after its input had changed](night-could-not-be-finished.md) |
| 875 | [`nightly.sh` failed for good for a day that the cluster had forgotten](nightly-forgotten-try.md) |
| 876 | [The changelog lacked some changed date patterns](changelog-date-patterns.md) |
| 877 | [A stopping gateway failed queries that ended in time](gateway-stop-lost-rows.md) |
| 878 | [A closed cursor counted towards `--max-queries`](closed-cursor-kept-its-turn.md) |
| 879 | [The gateway could not return a small table's UUIDs](flight-small-uuids.md) |
| 880 | [The Spark plug-in sent keys over an open RPC](spark-keys-over-open-rpc.md) |
| 881 | [JSON keys in another case gave a row of NULLs](json-keys-in-two-cases.md) |
| 882 | [Iceberg's default isolation was taken for snapshot isolation](iceberg-is-serializable-by-default.md) |
| 883 | [A worker with other mounts missed an older folder that was renamed in](renamed-folder-in-a-container.md) |
| 884 | [A retry inserted twice after a recovery](request-ids-lost-in-a-recovery.md) |
| 885 | [The page showed one job of a statement as the statement](page-showed-one-job.md) |
| 886 | [Two kinds of failed write had no alert](alerts-that-were-missing.md) |
| 887 | [The page hid a hot window's slow task](page-hid-a-slow-fragment.md) |
| 888 | [The page's search, columns and forecasts said untrue things](page-untrue-details.md) |
| 890 | [Lists of spilled blocks and exports to tmpfs were outside the memory cap](lists-of-spilled-blocks.md) |
| 892 | [`kg <> 'NA'` failed on a column of numbers](comparison-with-a-null-marker.md) |
| 893 | [An archived object or an Iceberg default failed queries that did not need it](unused-objects-and-defaults.md) |
| 893 | [JDBC knew no decimal's precision or scale](flight-decimal-metadata.md) |
| 894 | [The filter of old saves filled up](filter-of-old-saves-filled-up.md) |
| 895 | [Twenty FULL JOINs could not share a key](chain-of-full-joins.md) |
| 896 | [The documents contradicted each other](documents-that-contradict.md) |
| 900 | [The shell went on after Ctrl-C](shell-lost-ctrl-c.md) |
| 901 | [A new seed was rounded](dbt-seed-digits.md) |
| 902 | [The gateway listed a committed lake change as failed](gateway-listed-a-commit-as-failed.md) |
| 903 | [Python called a statement retryable that had saved its table](python-saved-retryable.md) |
| 904 | [A seed's hook outside the transaction failed](dbt-seed-hook.md) |
| 905 | [A DELETE dropped a column that was named like a field](column-named-like-a-field.md) |
| 907 | [Commands for a copy of a local cluster reached the original](copy-of-a-local-cluster.md) |
| 910 | [A restored table forgot a declared TIMESTAMP or CHAR](restored-table-forgot-its-types.md) |
| 911 | [`table put` could not restore a value of 8 MiB](long-value-not-put.md) |
| 912 | [A temporary table that was renamed into `public` stayed temporary](temporary-table-renamed-into-public.md) |
| 913 | [A direct output could not be published after 10 minutes](direct-output-expired-early.md) |
| 914 | [CREATE TABLE IF NOT EXISTS recorded no request id if it found its table](request-that-found-its-table.md) |
| 915 | [A full disk was reported as a bad argument](full-disk-as-a-bad-argument.md) |
| 916 | [`to_date` ignored its pattern beside `*`](to-date-ignored-its-pattern.md) |
| 917 | [A copy of a TIMESTAMP column had local times](copy-of-a-declared-timestamp.md) |
| 918 | [`AT TIME ZONE` moved a declared TIMESTAMP twice](zone-of-a-declared-timestamp.md) |
| 919 | [Dates of unlikely years sorted as text](unlikely-years-sorted-as-text.md) |
| 920 | [A late row with both `t` and `T` gave one for the other](late-row-with-both-cases-of-a-key.md) |
| 921 | [A window failed for a column that the query never named](ties-that-failed.md) |
| 922 | [`*` beside `strptime` or TRY_CAST was refused](star-beside-a-parsed-column.md) |
| 923 | [A field with a dot in its name could not be reached by its path](dots-in-a-fields-name.md) |
| 924 | [Long ids were rounded after `max`, a window or CREATE TABLE AS](long-ids-rounded-after-an-aggregate.md) |
| 925 | [The rows of a LIMIT after a join depended on the columns that were read](limit-after-a-join.md) |
| 926 | [A JSON object outside the sample was taken for the enclosing table](late-object-bound-to-the-outer-table.md) |
| 927 | [Parsing a column changed the winner of a tie](tie-of-a-parsed-column.md) |
| 928 | [An empty CSV column rounded a union through `-`, `abs` or `max`](empty-column-rounds-through-a-function.md) |
| 929 | [TRY_CAST ignored `decimal=,` in a column of mostly words](try-cast-among-words.md) |
| 930 | [A job that wrote straight to its output lost its place in the order](direct-output-lost-its-order.md) |
| 931 | [A tiny save with an export was taken for a late delivery](tiny-save-taken-as-late.md) |
| 932 | [A late result was dropped for a rewrite of older rows](late-result-dropped-for-a-rewrite.md) |
| 933 | [A late result undid a later DELETE](late-result-undid-a-delete.md) |
| 934 | [A late job from a client of 0.3.0 replaced newer rows](late-job-of-an-older-client.md) |
| 935 | [A refill of an emptied output ended with older rows](two-orders-of-a-refill.md) |
| 936 | [A Delta export through a moved link damaged its table](export-through-a-moved-link.md) |
| 937 | [A partition given as text was added beside the one that it meant](text-partition-beside-its-value.md) |
| 938 | [A script's own DELETE counted as another writer's](own-delete-taken-for-a-rival.md) |
| 939 | [A query into its own table moved partition times that have no offset](copies-moved-local-times.md) |
| 940 | [`arg_min` took a NULL part of its order for the least](null-part-in-arg-min.md) |
| 941 | [UUIDs in an array were unequal to their text](nested-uuid-beside-text.md) |
| 942 | [A comparison after BETWEEN was grouped unlike in Spark](comparison-after-between.md) |
| 943 | [A saved sum rounded the numbers beside it](saved-sum-rounded-its-neighbours.md) |
| 945 | [CREATE TABLE dropped the length of CHAR(n) and VARCHAR(n)](declared-lengths-dropped.md) |
| 946 | [A restored table gained a column from a folder above its backup](backup-below-a-dated-folder.md) |
| 947 | [A declared TIMESTAMP became a local time in a Delta output, and through `to_timestamp`](declared-timestamp-in-a-delta-output.md) |
| 948 | [A field's name read the column that is named like it](field-read-from-a-dotted-column.md) |
| 949 | [A view's relative path followed each reader's working folder](relative-path-in-a-view.md) |
| 950 | [`--output 'x#format=delta'` wrote plain Parquet](options-in-an-output-path.md) |
| 951 | [The planner crashed on a join with more keys than columns](sample-of-a-key-filter.md) |
| 952 | [A table with deeper dotted names was saved, and could not be restored](deeper-dotted-names-saved.md) |
| 953 | [An unused column failed a window until the cluster was finalized](lenient-columns-before-finalize.md) |
| 955 | [`types=s.x:DOUBLE` was ignored through `SELECT *`](stated-field-ignored-in-its-struct.md) |
| 956 | [pandas' `All` and sqlcmd's dashes were rows](margins-and-underlines.md) |
| 957 | [A doubtful value was misread if it came after the sample](doubtful-values-after-the-sample.md) |
| 958 | [LIKE and `split_part` saw `1.10` as `1.1`](text-of-standard-values.md) |
| 959 | [Long ids in arrays and structs equalled their neighbours as text](long-ids-inside-arrays.md) |
| 960 | [A nested duration became a number in a small save or a restore](nested-duration-became-a-number.md) |
| 961 | [`items[0]['price']` compared quoted numbers as text](doubtful-field-by-another-spelling.md) |
| 962 | [An empty column changed other expressions when it became a decimal](empty-column-as-a-decimal.md) |
| 963 | [The new doubts refused ordinary prices and gaps](prices-and-gaps-refused.md) |
| 964 | [Strings in JSON arrays matched other strings, or were stored as other text](strings-in-arrays-changed.md) |
| 965 | [`totals=skip` dropped a numbered row of pandas](numbered-row-skipped-as-a-total.md) |
| 966 | [The search after the sample stopped early, and failed on pruned files](search-after-the-sample.md) |
| 967 | [A doubtful field failed a statement that did not use it](unused-field-beside-a-star.md) |
| 968 | [`s.*` of a sampled Parquet table did not pad a CHAR field](star-of-a-struct-lost-its-padding.md) |
| 970 | [`cluster status` dropped a member whose vote still counted](status-dropped-a-member-too-early.md) |
| 980 | [Workers of 0.3.0 still write Delta folders that `deltalake` mishandles](old-workers-name-delta-folders.md) |
| 981 | [A tiny export could not refill its output after 10 minutes](tiny-export-could-not-refill.md) |
| 985 | [The shell ignored Ctrl-C behind a long paste](shell-ctrl-c-behind-paste.md) |
| 986 | [The shell ignored corrections on a dumb terminal](shell-dumb-terminal.md) |
| 987 | [`to_pandas(self_destruct=True)` crashed Python](pandas-self-destruct.md) |
| 988 | [`dbt.datediff` counted whole weeks for 'weeks'](dbt-datediff-weeks.md) |
| 989 | [A seed into a Delta table, or with a dot in its alias, was refused](dbt-seed-targets.md) |
| 990 | [A seed with long rows was refused](dbt-seed-long-rows.md) |
| 991 | [A request id overlooked that its table had become a view](table-that-became-a-view.md) |
| 992 | [A request id overlooked a new partition that `partitions(t)` reads](partition-that-only-the-listing-reads.md) |
| 993 | [`partitions(public.t)` and `OPTIMIZE public.t` reached a temporary table](partitions-of-a-hidden-table.md) |
| 994 | [A retry that could not be planned exited with 2 while the first attempt went on](unplanned-retry-beside-a-running-attempt.md) |
| 995 | [Two attempts of one millisecond were taken for one](attempts-in-one-millisecond.md) |
| 996 | [A CREATE that lost its race had two outcomes](create-that-lost-its-race.md) |
| 997 | [A forgotten export overwrote a correction](forgotten-export-overwrote-a-correction.md) |
| 998 | [A very late retry of a MERGE exited with 1](late-merge-retry-exited-with-1.md) |
| 999 | [A running change was not found by its request id](running-change-not-found-by-request-id.md) |
| 1000 | [An upload was given up just before its rebooted holders were back](upload-gave-up-on-rebooted-holders.md) |
| 1001 | [A repeated statement that found nothing to do confirmed nothing](repeat-confirmed-nothing.md) |
| 1002 | [`cluster up` vouched for a damaged log](cluster-up-vouched-for-a-damaged-log.md) |
| 1003 | [A local cluster needed two starts after damage to a first record](local-log-damaged-in-its-first-record.md) |
| 1004 | [A log that was damaged in its first record stopped a cluster after a power cut](damaged-first-record-gave-no-answer.md) |
| 1005 | [`cluster up` could not be told that a folder is lost](cluster-up-could-not-replace-a-disk.md) |
| 1006 | [A local cluster of 0.2.1 that was drained to one worker did not start](drained-to-one-and-upgraded.md) |
| 1007 | [`recover` trusted a folder that a move had left behind](recover-trusted-a-folder-left-behind.md) |
| 1009 | [Collecting again did not make merged outputs current](merged-recovery-never-became-current.md) |
| 1010 | [`recover` took a folder for a copy after `chown -R`](recover-after-chown.md) |
| 1011 | [A trusted copy stopped announcing its epoch when it restarted](trusted-copy-stopped-announcing.md) |
| 1012 | [The loss of the leader just after a replacement stalled the cluster](leader-lost-after-a-replacement.md) |
| 1020 | [The shell ran a line that a dumb terminal had cut](shell-cut-line.md) |
| 1021 | [Alerts for lake tables were missing or misnamed](alerts-of-lake-tables.md) |
| 1022 | [`dbt.type_float()` had 32 bits](dbt-type-float.md) |
| 1023 | [Several of dbt's own macros and flags failed](dbt-adapter-suite.md) |
| 1024 | [A gateway whose port was busy stayed down](gateway-busy-port.md) |
| 1025 | [The month-to-date script failed once its ids became text](month-to-date-id-type.md) |
| 1027 | [`job dismiss --request-id` missed an attempt without a job](dismiss-by-request-id.md) |
| 1028 | [The shell ignored Ctrl-C after Ctrl-D](shell-ctrl-c-after-ctrl-d.md) |
| 1029 | [A repeated night brought back erased shipments](night-brought-back-erased-shipments.md) |
| 1030 | [A lake table rounded a seed that had column_types](dbt-seed-declared-rounding.md) |
| 1031 | [A seed lost the zeros of its text in a lake table](dbt-seed-text-in-lake.md) |
| 1032 | [A statement that changed nothing ended an alert](alert-ended-without-a-change.md) |
| 1033 | [Three of dbt's helpers gave other results than on other databases](dbt-macros-nulls-and-floats.md) |
| 1034 | [A seed's times lost their nanoseconds](dbt-seed-nanoseconds.md) |
| 1035 | [A terminated shell left its terminal without Ctrl-C](shell-left-terminal-without-ctrl-c.md) |
| 1040 | [Copying a JSON file of sparse structs ran out of memory](sparse-structs.md) |
| 1060 | [`job wait` forgot a lake change too early](lake-change-forgotten-early.md) |
| 1061 | [A copy was taken for the table to change](copy-taken-for-the-changed-table.md) |
| 1062 | [A paused UPDATE reported a lost file](paused-update-reported-a-lost-file.md) |
| 1080 | [Restoring `Totals` and `totals` left one table](two-spellings-restored-as-one.md) |
| 1081 | [A schema could not be created after its table was restored](schema-after-table-put.md) |
| 1082 | [The retry of 0.3.0's export of a view was told to use a new id](older-export-of-a-view.md) |
| 1083 | [A Delta table that was restored from its shallow clone was refused](restored-shallow-clone.md) |
| 1084 | [A NULL struct that `deltalake` had written stopped every change](null-struct-of-deltalake.md) |
| 1085 | [A disk that filled during a replacement counted as a bad argument](full-disk-during-a-replacement.md) |
| 1086 | [Passes over equality deletes ran out of memory or time](equality-deletes-in-passes.md) |
| 1087 | [A partition in text was judged without its neighbours](text-partitions-judged-alone.md) |
| 1088 | [A late result undid a later RESTORE](late-result-undid-a-restore.md) |
| 1089 | [A new instant lost its offset, and a time that a MERGE copied gained one](new-instant-lost-its-offset.md) |
| 1090 | [Rows that returned to a Delta table had other times](times-returned-from-a-saved-table.md) |
| 1100 | [Strings in an array of structs became numbers beside JSON](unnamed-field-beside-text.md) |
| 1101 | [The constant `'007'` became 7 beside JSON's quoted numbers](constant-code-beside-quoted-numbers.md) |
| 1102 | [A filter missed the `CHAR(n)` partitions of a folder that also had text](char-partitions-beside-text.md) |
| 1103 | [A client of 0.3.0 saw the padding of a new table's CHAR(n)](char-padding-seen-by-old-clients.md) |
| 1104 | [Workers of 0.3.0 broke a tie differently for a new client](second-read-on-old-workers.md) |
| 1105 | [`greatest` of a long id and a string rounded the id](greatest-of-a-long-id.md) |
| 1106 | [A new client's plans failed on workers of 0.3.0](new-kernels-on-old-workers.md) |
| 1107 | [A sum in a lake table rounded the numbers beside it](sum-in-a-lake-table.md) |
| 1108 | [`substr` of a time in a JSON array saw it in UTC](time-in-an-array-cut-in-utc.md) |
| 1110 | [A refill followed the receipts' numbers against the order of the requests](receipts-overruled-labels.md) |
| 1111 | [`job wait` gave up on a change that started again](wait-lost-a-restarting-change.md) |
| 1112 | [`job wait` said that a cancelled change was never accepted](wait-denied-a-cancelled-change.md) |
| 1113 | [`job cancel` missed a change that was just starting again](cancel-missed-a-successor.md) |
| 1114 | [The oldest of over 16 attempts committed after a cancellation](cancel-missed-a-forgotten-attempt.md) |
| 1115 | [A late refill wrote the partition of another day](refill-read-the-clock-again.md) |
| 1116 | [A late refill kept a later request from being delivered](refill-blocked-a-correction.md) |
| 1120 | [A checkpoint dropped all statistics](checkpoint-without-statistics.md) |
| 1121 | [A retry failed beside the folder that had its job's rows](late-retry-denied-a-published-folder.md) |
| 1122 | [A repeated commit lost its files if the table was renamed](repeated-commit-of-a-renamed-table.md) |
| 1123 | [A commit lost its files if its repetition was refused](refusal-of-a-repeated-commit.md) |
| 1124 | [A partition of another decimal scale made its column unreadable](partition-with-other-decimals.md) |
| 1125 | [An unfinished upload in a pruned partition made a retry exit with 2](stray-file-in-a-pruned-partition.md) |
| 1126 | [A flipped bit in a worker's temporary file reached an output](unchecked-temporary-files-of-exports.md) |
| 1127 | [A flipped bit in a client's temporary file reached an output](unchecked-temporary-file-of-a-client.md) |
| 1128 | [A very late retry inserted again into a table that had moved to Delta](late-retry-of-a-moved-table.md) |
| 1129 | [A killed night could not run again after a late file](killed-night-could-not-run-again.md) |
| 1130 | [A very late retry of a CREATE TABLE exited with 4 for ever](late-retry-of-a-create-table.md) |
| 1131 | [Text did not replace the partition of a `CHAR(n)`](char-partition-not-replaced-by-text.md) |
| 1132 | [`job wait` advised running `job wait`](wait-advised-itself.md) |
| 1133 | [A direct output could not be published after 4,096 other statements](direct-output-forgotten-on-a-busy-cluster.md) |
| 1134 | [A long partition value blocked every change of an Iceberg table](long-iceberg-partition-value.md) |
| 1135 | [A NULL partition got decimals](null-partition-got-decimals.md) |
| 1136 | [One export's `CHAR(n)` padded the partitions of others](char-partition-padded-the-others.md) |
| 1137 | [`job wait` confirmed a folder whose files had been emptied](seal-ignored-sizes.md) |
| 1138 | [True instants in a marked column lost their offsets](instants-in-a-marked-column.md) |
| 1151 | [The logs of a failed recovery vouched for a later one](abandoned-recovery-vouched.md) |
| 1152 | [A power cut during `cluster init` needs an operator](power-cut-during-init.md) |
| 1153 | [One name made every recovered table unreadable](recovered-table-named-like-a-marker.md) |
| 1154 | [A restored table gained a column if its path had options](backup-path-with-options.md) |
| 1155 | [A paused client blamed the cluster](paused-client-found-no-majority.md) |
| 1156 | [A job that began on half of the fleet stayed slow](inner-merge-row-stayed-short.md) |
| 1157 | [Some jobs outlast the simulator's limits](jobs-outlast-the-simulators-limits.md) |
| 1158 | [`recover` vouches for an old snapshot of a volume](recover-vouches-for-a-snapshot.md) |
| 1159 | [`recover` relied on failure domains that had changed](recover-after-a-split-domain.md) |
| 1160 | [A backup in a folder named `day=…` gained a column](backup-named-like-a-partition.md) |
| 1161 | [After a rollback, every data folder counted as a copy](rollback-made-every-folder-a-copy.md) |
| 1180 | [A job was refused if thousands of others had ended while it was planned](slow-planning-on-a-busy-cluster.md) |
| 1181 | [A job that losses took to its time limit did not mention them](time-limit-hid-the-losses.md) |
| 1182 | [Many small jobs could take the leader of a large cluster over its cap](small-jobs-on-a-large-cluster.md) |
| 1183 | [Every executor fetched a tiny file from every task of a shared CTE](broadcast-of-a-shared-cte.md) |
| 1184 | [A job hung if splits were mapped again while their broadcast was lost](remapping-without-a-broadcast.md) |
| 1185 | [A job's files were not limited until it had ended](too-many-result-files.md) |
| 1186 | [A tiny statement ignored its time limit](time-limit-of-a-tiny-statement.md) |
| 1210 | [A field of a struct in GROUP BY was refused](field-of-a-grouped-struct.md) |
| 1211 | [`.*` of a computed struct was refused](star-of-a-computed-struct.md) |
| 1212 | [`JOIN UNNEST … ON` was refused](generator-with-a-condition.md) |
| 1213 | [A macro could not read a field of its parameter](field-of-a-parameter.md) |
| 1214 | [`SET n = DEFAULT` was refused](set-to-default.md) |
| 1215 | [A percentile with a repeated grouping set was refused](percentile-of-a-repeated-set.md) |
| 1216 | [An integer parameter chose the column to sort by](parameter-as-a-position.md) |
| 1217 | [A backup lost the declared types of files that 0.3.0 wrote](types-that-older-files-lack.md) |
| 1218 | [`date_trunc` failed for 9999-12-31](date-trunc-of-far-years.md) |
| 1219 | [A join's key failed beside an empty CROSS JOIN](key-beside-an-empty-cross-join.md) |
| 1240 | [A function of text changed a column's type](type-changed-by-a-function-of-text.md) |
| 1241 | [A last row with the category `All` or the brand `Total` was refused](last-row-named-all.md) |
| 1242 | [`478.400` in a German spreadsheet's text was 478.4](points-between-tabs.md) |
| 1243 | [An aggregate ordered an array's quoted numbers as text](aggregate-ordered-quoted-numbers.md) |
| 1244 | [`array_distinct` and `to_json` merged the versions 1.1 and 1.10](versions-merged-in-an-array.md) |
| 1245 | [A cast misread the local numbers of a JSON array](cast-of-local-numbers-in-an-array.md) |
| 1246 | [A search of a date or a time silently used the file's spelling](search-with-two-possible-texts.md) |
| 1247 | [The text of a typed field kept its tabs](tab-in-a-fields-text.md) |
| 1248 | [The total of a large ledger counted as a row](total-of-a-ledger.md) |
| 1249 | [`left(max(ts), 10)` of a text file's times was refused](day-of-the-latest-time.md) |
| 1270 | [A dbt hook's SET TIME ZONE was ignored](lone-set-time-zone.md) |
| 1271 | [A JDBC batch of CREATE OR REPLACE ran once](batch-of-replacements-ran-once.md) |
| 1272 | [A large bulk ingestion got an unlisted code](large-ingestion-code.md) |
| 1273 | [The shell ran the statements of a refused transaction](shell-ran-a-refused-transaction.md) |
| 1274 | [A CHAR did not replace a Delta partition that lacked its padding](delta-partition-beside-its-padded-char.md) |
| 1275 | [A table's files had a CHAR with and without its padding](char-with-two-spellings.md) |
| 1276 | [An old client's long VARCHAR blocked every change](long-varchar-from-an-old-client.md) |
| 1277 | [A hook that set the default zone was refused](hook-that-sets-the-default-zone.md) |
| 1278 | [A save failed for the room of a table that had just been dropped](save-right-after-a-drop.md) |
| 1279 | [A restart failed a save that fitted](save-failed-during-a-restart.md) |
| 1280 | [A seed read `1,5` as 15](dbt-seed-commas.md) |
| 1281 | [An incremental model stored 1.5 as 1](dbt-incremental-rounding.md) |
| 1282 | [A seed's text lost its carriage returns](dbt-seed-carriage-returns.md) |
| 1283 | [JDBC's `getTimestamp` is hours off outside UTC](jdbc-shifted-timestamps.md) |
| 1284 | [A large CSV file with `Total` in its last row fails its job](large-csv-with-a-label-in-its-last-row.md) |
| 1285 | [A zero beside the brand `Total` is taken for a total](zero-taken-for-a-total.md) |
| 1286 | [A dbt increment's integer or string was still rounded](increment-rounded-from-an-integer.md) |
| 1287 | [A twin attempt commits after another has exited with 1](twin-commits-after-exit-1.md) |
| 1300 | [`job wait` told of a succeeded job where no job had run](1300-job-wait-invents-a-succeeded-job.md) |
| 1301 | [A long value stopped a backup](1301-a-long-value-stops-a-backup.md) |
| 1302 | [A value can be saved that the same workers cannot read](1302-a-saved-value-too-long-to-read.md) |
| 1303 | [`recover` took a full disk for a bad argument](1303-recover-takes-a-full-disk-for-a-bad-argument.md) |
| 1304 | [Silent holders kept a doomed job for another 40 s](1304-silent-holders-lengthen-a-failing-job.md) |
| 1320 | [Replacing a partition made a folder's `CHAR(n)` plain text](replacement-dropped-a-declared-type.md) |
| 1321 | [A total of rounded rows counted as a row](rounded-total-taken-for-a-row.md) |
| 1322 | [The margin of an unsorted pivot table counted as a row](unsorted-margin-taken-for-a-row.md) |
| 1323 | [A quoted NaN made a JSON array of numbers one of strings](quoted-nan-in-an-array.md) |
| 1324 | [A header is doubted if a column's name is one of its values](header-whose-name-is-a-value.md) |
| 1325 | [An output that 0.3.0 made from JSON refuses the same JSON](json-load-refused-by-an-older-output.md) |
| 1326 | [A ledger's total counted as a row beside a year](ledgers-total-beside-a-year.md) |
| 1327 | [A name in a JSON array was read as NaN](name-in-an-array-read-as-nan.md) |
| 1328 | [A long number beside a quoted NaN failed the scan](long-number-beside-nan.md) |
| 1329 | [Spark's overwrite kept the rewritten rows of a local time](rewritten-local-time-not-replaced.md) |
| 1330 | [A brand far from the sum was taken for a rounded total](unbounded-slack-of-totals.md) |
| 1331 | [An export of a wider `CHAR` left a folder that was refused](export-of-a-widened-char.md) |
| 1332 | [A Spark that compares partition times as text keeps inserted rows](1332-inserted-rows-survive-a-legacy-overwrite.md) |
| 1333 | [A total of rows that were all rounded one way counted as a row](1333-totals-of-rows-rounded-one-way.md) |
| 1334 | [Padded text makes a folder of `CHAR(n)` partitions need `types`](1334-padded-text-in-a-folder-of-chars.md) |
| 1340 | [A twin that first reaches the next leader commits after exit 1](twin-under-the-next-leader.md) |
| 1341 | [A new Iceberg table lost its files if it was renamed at once](created-and-renamed-table-lost-its-files.md) |
| 1342 | [An Iceberg table was created twice, with the same files](iceberg-table-created-twice.md) |
| 1343 | [A repeated creation is taken for a lost race](repeated-creation-taken-for-a-race.md) |
| 1344 | [Overlapping retries failed each other for ever](retries-failed-each-other.md) |
| 1345 | [A retry whose process was forked before the failure is refused once](retry-forked-before-the-failure.md) |
| 1360 | [CREATE TABLE ignored a length inside a nested type](nested-lengths-ignored.md) |
| 1361 | [The shell stayed in a refused transaction that had been ended](shell-stayed-in-a-transaction.md) |
| 1362 | [A blank line in a dbt seed became a row of NULLs](dbt-seed-blank-lines.md) |
| 1363 | [`to_polars()` failed in the zone +05:30](polars-fixed-offset.md) |
| 1364 | [dbt found no columns in a source with a quoted identifier](dbt-columns-of-quoted-sources.md) |
| 1365 | [dbt refused an increment whose CSV column had no values](dbt-increment-with-an-empty-column.md) |
| 1366 | [A statement of the shell stood still after Ctrl-Z and `bg`](shell-stopped-in-the-background.md) |
| 1367 | [After Ctrl-Z and `fg`, Enter ran a line that the shell did not show](shell-hid-its-line.md) |
| 1368 | [Doubtful values after the sample pass until `cluster finalize`](late-values-before-finalize.md) |
| 1369 | [A join's key still fails beside some empty subqueries](key-beside-an-empty-subquery.md) |
| 1370 | [A dbt increment's integer was rounded if it ended in zeros](dbt-increment-that-ends-in-zeros.md) |
| 1371 | [A seed's header became a row after a blank first line](dbt-seed-blank-first-line.md) |
| 1372 | [ISO times beside `NA` could not be printed](iso-times-beside-a-marker.md) |
| 1373 | [dbt refuses a whole decimal beyond BIGINT that a DOUBLE holds](1373-whole-decimal-beyond-bigint.md) |
| 1392 | [A file with a total exits with 1, and not 2](1392-a-total-exits-with-1.md) |
| 1400 | [Ctrl-\\ at the prompt ended the shell](shell-ended-at-ctrl-backslash.md) |
| 1401 | [After Ctrl-Z, the terminal kept the shell's mode](shell-suspended-in-its-own-mode.md) |
| 1420 | [One export ran on two builds](1420-an-export-mixes-two-builds.md) |
| 1421 | [Old workers took over a job with direct output](1421-direct-output-after-a-rollback.md) |
| 1422 | [A job that filled the disks did not always give its files' size](1422-full-disks-without-the-size-of-the-files.md) |
| 1423 | [An export waited twice for a lost majority](1423-a-second-wait-for-the-majority.md) |
| 1424 | [A recursive glob of one backup added a column](1424-recursive-glob-of-a-backup.md) |
| 1425 | [A twin publishes a replacement that another attempt has refused](1425-a-refused-replacement-and-its-twin.md) |
| 1505 | [A dropped table kept its space while leaders kept changing](1505-dropped-table-outlived-short-leaders.md) |
|  | [`DELETE FROM public.t` reached a temporary table](public-name-of-a-temporary-table.md) |
| 1530 to 1533 | [Alerts and pages that said more than was known](alerts-that-said-too-much.md) |
|  | [A range of a listing could hide a key that came late](a-range-hid-a-late-key.md) |
|  | [A client and workers of two releases gave an answer that neither gives](two-releases-in-one-query.md) |

## The bugs of 0.4.0

Numbers from 2600 were found while the others were being fixed. An entry also names the bugs that share its cause.

| Bug | What was wrong |
|---|---|
| 166 | [A column was taken for NULL on its footer's word](166-column-taken-for-null.md) |
| 1900 | [A late delivery undid a rollback](1900-a-late-delivery-undoes-a-rollback.md) |
| 1901 | [A retry changed the successor of a dropped Iceberg table](1901-retry-after-an-iceberg-drop.md) |
| 1902 | [Another engine's RESTORE lost files to VACUUM](1902-restore-beside-vacuum.md) |
| 1903 | [A tag that was made as its snapshot expired was lost](1903-tag-lost-at-expiry.md) |
| 1904 | [VACUUM could delete the files of a write that was open for three days](1904-vacuum-beside-a-slow-write.md) |
| 1905 | [Spark's RESTORE after a VACUUM could break the table](1905-sparks-restore-after-vacuum.md) |
| 1908 | [Clients of 0.3.1 exported under closed ids, and computed other constants](1908-clients-of-0.3.1-on-newer-workers.md) |
| 1911 | [CSV and JSON tables read fields that Spark makes NULL](1911-fields-that-spark-cannot-read.md) |
| 1912 | [A plain folder stored text beyond its VARCHAR's length](1912-a-plain-folder-ignored-varchar-lengths.md) |
| 1913 | [Aggregates lost the sign of a zero](1913-aggregates-lost-the-sign-of-zero.md) |
| 1914 | [PIVOT's values and empty matches differed from Spark](1914-pivot-values-and-empty-matches.md) |
| 1915 | [A range's tokens could hide a key that came late](1915-a-token-hid-a-late-key.md) |
| 1916 | [Another engine's Delta commit that had lost lines was read without an error](1916-cut-commits-of-other-engines.md) |
| 1917 | [CASE, coalesce and UNION rounded wide decimals](1917-wide-decimals-were-rounded.md) |
| 1918 | [A source whose type changed after dbt's check was rounded](1918-dbt-source-changed-after-the-check.md) |
| 1919 | [A request was published after it had exited with 2](1919-exit-code-2-leaves-the-id-open.md) |
| 1930 | [A `chmod` refused a late delivery](1930-chmod-refuses-a-late-delivery.md) |
| 2000 | [A full spill store was never emptied, and kept workers from starting](2000-a-full-spill-store-was-never-emptied.md) |
| 2001 | [A store that took only small objects held a job for ever](2001-a-store-that-took-only-small-objects.md) |
| 2003 | [A silence of 18 s lost the runs in a spill store](2003-a-short-silence-lost-runs.md) |
| 2007 | [A lack of memory was called a corrupt file](2007-lack-of-memory-was-called-corruption.md) |
| 2040 | [The retry of a DROP that had found no table dropped a later one](2040-a-retried-drop-drops-a-later-table.md) |
| 2041 | [The retry of an ALTER changed a table that had been made again](2041-a-retried-alteration-changes-a-new-table.md) |
| 2042 | [A failed replacement left the name on an empty folder](2042-a-failed-replacement-moves-the-name.md) |
| 2045 | [Ctrl-C during an overwrite exited with 1, although it had published](2045-ctrl-c-after-an-overwrite-exits-with-1.md) |
| 2046 | [An overwrite that was not made was shown as succeeded](2046-an-unmade-overwrite-is-shown-as-succeeded.md) |
| 2047 | [DROP TABLE, CREATE SCHEMA and DROP SCHEMA reported untrue outcomes](2047-untrue-outcomes-in-a-catalog.md) |
| 2048 | [The retry of an INSERT exited with 2 after its table was dropped](2048-a-retry-fails-after-its-table-is-dropped.md) |
| 2049 | [A retry brought back rows that an overwrite had removed](2049-a-retry-refills-an-overwritten-folder.md) |
| 2050 | [An insert was lost while its table moved to another LOCATION](2050-insert-lost-to-a-moved-table.md) |
| 2052 | [A late delivery refilled a partition that had been deleted](2052-a-late-delivery-refills-a-deleted-partition.md) |
| 2053 | [An undelivered export could not be cancelled after other statements](2053-an-old-export-cannot-be-cancelled.md) |
| 2054 | [TRUNCATE of an Iceberg table kept a concurrent append](2054-truncate-passes-over-an-append.md) |
| 2055 | [An unreadable commit let a late delivery undo a RESTORE](2055-an-unreadable-commit-lets-a-late-delivery-pass.md) |
| 2055 | [An unreadable Delta commit was taken for one without actions](2055-unreadable-commit-taken-for-none.md) |
| 2056 | [An overwrite cut a replacement of partitions in two](2056-an-overwrite-cuts-a-replacement-in-two.md) |
| 2057 | [A request that was publishing was called failed](2057-a-publishing-request-is-closed.md) |
| 2058 | [A slow attempt at a DELETE was taken for another request](2058-a-slow-twin-is-taken-for-another-request.md) |
| 2080 | [VACUUM deleted files that were not the table's](2080-vacuum-deletes-files-of-others.md) |
| 2081 | [VACUUM under an Iceberg table's stale name deleted its later files](2081-vacuum-under-a-stale-name.md) |
| 2082 | [A Delta table had the wrong settings after RESTORE, REPLACE or DROP](2082-settings-through-restore-and-drop.md) |
| 2085 | [Adopting a Delta table ignored the statement's clauses](2085-adoption-ignores-clauses.md) |
| 2086 | [RESTORE and REPLACE did not give the Iceberg table that was asked for](2086-iceberg-restore-and-replace.md) |
| 2087 | [VACUUM ignored a protection that was committed while it ran](2087-vacuum-ignores-a-new-protection.md) |
| 2089 | [VACUUM left erased values in files that it did not report](2089-vacuum-leaves-erased-rows.md) |
| 2091 | [Some statements left a table that other engines could not use](2091-alterations-that-spark-cannot-read.md) |
| 2097 | [VACUUM failed an export that read its own table](2097-vacuum-fails-an-export.md) |
| 2099 | [A dropped Delta table came back](2099-dropped-delta-table-comes-back.md) |
| 2101 | [RENAME TO ignored the current catalog](2101-rename-after-use.md) |
| 2130 | [An overwrite after USE replaced another schema's table](2130-an-overwrite-after-use-hit-another-table.md) |
| 2131 | [A SET swallowed the rest of its script](2131-a-set-swallowed-the-script.md) |
| 2132 | [A list that was exploded and collected lost its order](2132-exploded-lists-lost-their-order.md) |
| 2133 | [Two calls of `max_by` picked from two rows](2133-two-picks-from-two-rows.md) |
| 2134 | [A folder had other partition columns than in Spark](2134-partition-columns-of-an-undeclared-folder.md) |
| 2135 | [A table counted the files of a subfolder](2135-a-table-counted-a-subfolder.md) |
| 2136 | [A TIMESTAMP partition was read as UTC](2136-a-timestamp-partition-was-read-as-utc.md) |
| 2137 | [`dbfs:/mnt/scans` was a local folder](2137-dbfs-was-a-local-folder.md) |
| 2138 | [An overwrite of a `USING hive` table deleted its other partitions](2138-using-hive-lost-its-other-partitions.md) |
| 2139 | [A PARTITION clause that did not fit its table deleted other rows](2139-a-partition-clause-that-did-not-fit.md) |
| 2140 | [A blank line of a CSV table was a row](2140-a-blank-line-was-a-row.md) |
| 2141 | [A missing semicolon hid the next statement](2141-a-missing-semicolon-hid-a-statement.md) |
| 2142 | [`IN (subquery)` as a value in WHERE differed from Spark](2142-in-subquery-as-a-value-in-where.md) |
| 2143 | [A view's types followed its table](2143-a-view-changed-its-types.md) |
| 2144 | [An overwrite of its own input erased a file that it never read](2144-an-overwrite-erases-a-file-that-it-never-read.md) |
| 2145 | [An overwrite in S3 added a second folder for a partition](2145-a-second-folder-for-a-partition-in-s3.md) |
| 2146 | [An overwrite deleted a lake table two levels down](2146-an-overwrite-deletes-a-table-two-levels-down.md) |
| 2147 | [A killed overwrite undid a later correction](2147-a-killed-overwrite-undoes-a-correction.md) |
| 2148 | [A killed dynamic overwrite left its table unreadable](2148-a-killed-overwrite-leaves-a-table-unreadable.md) |
| 2149 | [An overwrite of a link deleted the files that it led to](2149-an-overwrite-follows-a-link.md) |
| 2150 | [`spark_catalog.s.t` named a lake's table after USE](2150-spark-catalog-after-use.md) |
| 2151 | [RESET forgot the value of `--var`](2151-reset-forgot-the-commands-value.md) |
| 2152 | [A path in a query was not relocated](2152-a-path-in-a-query-was-not-relocated.md) |
| 2153 | [`get_json_object` differed from Spark](2153-json-functions-differed-from-spark.md) |
| 2154 | [A table that was made after USE of a catalog lost its partitions](2154-a-table-made-after-use-lost-its-partitions.md) |
| 2155 | [An overwritten folder lost its group](2155-an-overwritten-folder-loses-its-group.md) |
| 2156 | [`tidewater check` passed clauses that a run refuses](2156-check-passed-refused-clauses.md) |
| 2157 | [A column had its table's case](2157-a-columns-case.md) |
| 2200 | [A restored table lost its partition columns, comments and properties](2200-restored-table-lost-its-description.md) |
| 2202 | [A comment left a table three of its four replicas](2202-alteration-dropped-a-replica.md) |
| 2203 | [COMMENT ON and VACUUM ended the alert of a failed write](2203-a-change-of-no-rows-ends-an-alert.md) |
| 2205 | [A request that was too new was taken for a lost majority](2205-a-new-request-is-taken-for-a-lost-majority.md) |
| 2207 | [A failed overwrite raised no alert](2207-a-failed-overwrite-raises-no-alert.md) |
| 2240 | [dbt replaced every table of a schema with a capital](2240-dbt-schema-with-a-capital.md) |
| 2241 | [In the Spark dialect, `insert_overwrite` erased every other partition](2241-dbt-overwrite-in-the-spark-dialect.md) |
| 2242 | [A model that failed had already dropped a column](2242-dbt-failed-model-lost-a-column.md) |
| 2243 | [A bad name in SHOW ended the gateway](2243-a-bad-name-ended-the-gateway.md) |
| 2244 | [A grant for a lake's schema opened the cluster's](2244-a-lakes-grant-opened-the-clusters-schema.md) |
| 2245 | [In the Spark dialect, stored times were cut to dates](2245-dbt-patterns-in-the-spark-dialect.md) |
| 2246 | [A change of type moved values between fields, and dropped offsets](2246-dbt-unlisted-casts.md) |
| 2247 | [A column in another case was added again in every run](2247-dbt-column-in-another-case.md) |
| 2248 | [A model with a capital could run only once in a folder](2248-dbt-model-with-a-capital.md) |
| 2249 | [`insert_overwrite` by `day(seen)` could run only once](2249-dbt-overwrite-by-a-transform.md) |
| 2250 | [A refused listing hid a table](2250-refused-listing-hides-a-table.md) |
| 2251 | [In the Spark dialect, descriptions lost their backslashes](2251-dbt-descriptions-in-the-spark-dialect.md) |
| 2252 | [The shell did not stay in the schema that USE chose](2252-the-shell-applied-use-again.md) |
| 2253 | [dbt replaced the tables of a catalog that only the environment attached](2253-dbt-catalog-from-the-environment.md) |
| 2254 | [A change of columns lost a table's partitions and comments](2254-dbt-rewrite-lost-the-definition.md) |
| 2255 | [`default` meant two schemas in the Spark dialect](2255-two-schemas-called-default.md) |
| 2256 | [`default.t` left the lake after USE](2256-default-after-use-of-a-lake.md) |
| 2257 | [A table took a schema's folder](2257-a-table-took-a-schemas-folder.md) |
| 2258 | [In the Spark dialect, `dbt.datediff` counted local time](2258-dbt-datediff-across-clock-changes.md) |
| 2259 | [An unchanged Iceberg model counted as changed](2259-dbt-nested-small-integers.md) |
| 2260 | [Of two overlapping first runs, one erased the other's rows](2260-dbt-overlapping-first-runs.md) |
| 2261 | [`dbt retry` wrote a model's rows twice](2261-dbt-retry-wrote-twice.md) |
| 2262 | [A new column did not get the model's type](2262-dbt-new-column-of-an-inexact-type.md) |
| 2290 | [An added TIMESTAMP column differed from a declared one](2290-added-timestamp-without-a-zone.md) |
| 2291 | [A shared CTE computed a cast for rows that no reader cast](2291-shared-cte-computed-every-cast.md) |
| 2292 | [Merged subqueries read a column where neither needed it](2292-merged-scans-read-more.md) |
| 2293 | [An export's own sort failed for a long row](2293-long-row-in-an-exports-sort.md) |
| 2295 | [An overwrite of a partition cast its values before it sorted them](2295-values-cast-before-their-sort.md) |
| 2296 | [An insert was refused for a column that had just been added](2296-insert-refused-beside-a-new-column.md) |
| 2297 | [TRUNCATE deleted the partition next to its value](2297-truncate-rounded-its-partition.md) |
| 2298 | [`GROUP BY name` after a column called `insert` was a syntax error](2298-column-called-insert.md) |
| 2340 | [500 alternatives were "nested too deeply"](2340-flat-chains-were-too-deep.md) |
| 2341 | [The plan of many subqueries grew with the square of their number](2341-plan-grew-with-the-square-of-subqueries.md) |
| 2400 | [Repair took the room of jobs and saves](2400-repair-took-the-room-of-jobs-and-saves.md) |
| 2410 | [Partitions vanished from a long listing](2410-partitions-vanished-from-a-listing.md) |
| 2411 | [A PUT was signed again as if it had no body](2411-a-put-was-signed-again-as-empty.md) |
| 2412 | [A location reached another bucket](2412-a-location-reached-another-bucket.md) |
| 2413 | [A refused deletion was taken for an outage](2413-a-refused-deletion-was-an-outage.md) |
| 2414 | [A reply to DeleteObjects aborted a worker](2414-a-reply-to-a-deletion-aborted-a-worker.md) |
| 2415 | [An empty token never ended a listing](2415-an-empty-token-never-ended-a-listing.md) |
| 2416 | [The deletion of a throttled key was not repeated](2416-a-throttled-key-was-not-deleted-again.md) |
| 2418 | [The simulator emptied the disks of half of the voters](2418-the-simulator-emptied-half-of-the-voters.md) |
| 2419 | [Jobs shared the slots while the fleet restarted in turn, and none ended](2419-jobs-shared-the-slots-and-none-ended.md) |
| 2450 | [The example pipeline could erase every scan](2450-erasure-of-every-scan.md) |
| 2451 | [A number was stored as a timestamp](2451-number-stored-as-a-timestamp.md) |
| 2452 | [The codes 100 and 1E2 were one number](2452-codes-with-an-e.md) |
| 2453 | [A STRING column got the printed value, and not the file's text](2453-text-column-stored-a-reprinted-value.md) |
| 2454 | [Erased shipments stayed in the example pipeline's tables](2454-erased-shipments-in-the-pipeline.md) |
| 2455 | [A night without uploads or erasures never ended](2455-quiet-night.md) |
| 2456 | [Arrays that were all empty could not be stored as arrays of structs](2456-empty-arrays-had-a-type.md) |
| 2457 | [JSON objects whose keys came in another order were refused by MERGE](2457-struct-fields-in-another-order.md) |
| 2458 | [A failed night of a lake in S3 could not be finished](2458-night-in-s3.md) |
| 2492 | [A rack that returned stayed empty](2492-a-rack-that-returned-stayed-empty.md) |
| 2493 | [A death beside an absent rack left two replicas for good](2493-a-death-beside-an-absent-rack.md) |
| 2494 | [A save failed on full disks although others were empty](2494-saves-went-to-full-disks.md) |
| 2495 | [A replica that could not be read was counted](2495-an-unreadable-replica-was-counted.md) |
| 2496 | [Last replicas waited for a slow or hung disk](2496-last-replicas-waited-for-a-slow-disk.md) |
| 2520 | [An unrelated statement ended the alert of an unconfirmed write](2520-an-unconfirmed-write-loses-its-alert.md) |
| 2521 | [The page spoke of one job as if it were the statement](2521-the-page-speaks-of-one-job.md) |
| 2530, 3334 | [A last row `Dim Sum,9` was taken for a total](2530-dim-sum-was-a-total.md) |
| 2531 | [Postcodes with a space were taken for damaged numbers](2531-postcodes-with-a-space.md) |
| 2532 | [A `CREATE TABLE IF NOT EXISTS` that had exited with 0 was called failed](2532-a-creation-that-succeeded-is-called-failed.md) |
| 2600 | [Writes to a hung mount kept every upload buffer](2600-hung-writes-kept-every-buffer.md) |
| 2606 | [A change of a temporary table gave way to another client's MERGE](2606-a-temporary-table-gives-way-to-a-stranger.md) |
| 2607 | [A refusal for lack of disk exited with 4 once the log was long](2607-a-refusal-after-a-long-log-exits-with-4.md) |
| 2630 | [Parameters changed places in an INSERT after WITH](2630-parameters-changed-places.md) |
| 2631 | [The Spark plug-in took the user's dialect](2631-the-plugin-took-the-users-dialect.md) |
| 2634 | [Every caller of a gateway got Spark's time zone](2634-sparks-zone-for-every-caller.md) |
| 2635 | [The gateway named the wrong quote to callers in the Spark dialect](2635-the-gateway-named-the-wrong-quote.md) |
| 2636 | [Python's None became the text of a variable](2636-none-became-a-text.md) |
| 2638 | [The gateway refused statements without effect](2638-the-gateway-refused-statements-without-effect.md) |
| 2639 | [Iceberg's ADD PARTITION FIELD did nothing](2639-add-partition-field-did-nothing.md) |
| 2640 | [A table's options were dropped](2640-a-tables-options-were-dropped.md) |
| 2641 | [A namespace lost its LOCATION](2641-a-namespace-lost-its-location.md) |
| 2643 | [A deletion whose reply was cut was not repeated](2643-a-cut-reply-to-a-deletion.md) |
| 2660 | [A table that was loaded believed a false footer](2660-a-loaded-table-believed-a-false-footer.md) |
| 2661 | [A glob of a recovered table loaded no request ids](2661-a-glob-of-a-recovered-table-lost-its-ids.md) |
| 2662 | [`recover` vouched for the log of a removed member](2662-recover-vouches-for-a-removed-member.md) |
| 2663 | [`recover` overwrote files through a folder that did not exist](2663-recover-overwrote-through-a-missing-folder.md) |
| 2665 | [Small inserts took every inode](2665-tables-took-every-inode.md) |
| 2666 | [A request whose id was open was shown as failed](2666-an-open-request-is-shown-as-failed.md) |
| 2667 | [`job cancel` did not stop a change between its jobs](2667-job-cancel-misses-a-change-between-jobs.md) |
| 2668 | [`recover` preferred the logs of an abandoned history](2668-recover-preferred-an-abandoned-history.md) |
| 2669 | [A failed `table put` raised no alert](2669-a-failed-table-put-raises-no-alert.md) |
| 2700 | [A holder that returned with a failing disk could not be drained](2700-a-returned-holder-could-not-be-drained.md) |
| 2701 | [An endpoint seemed to name two buckets](2701-an-endpoint-named-two-buckets.md) |
| 2703 | [A store that answered only its checks held readers for ever](2703-a-store-that-answered-only-its-checks.md) |
| 2720 | [A killed replacement was finished over a later correction](2720-replacement-finished-over-a-correction.md) |
| 2721 | [A retry created a removed table again](2721-table-created-twice.md) |
| 2722 | [A new client cannot finish a replacement that a client of 0.4.0 began](2722-replacement-begun-by-an-old-client.md) |
| 2723 | [An overwrite took a relative link for another writer's change](2723-relative-link-taken-for-a-change.md) |
| 2724 | [A second output was written again once it was removed](2724-second-output-written-again.md) |
| 2725 | [A killed replacement of a folder inside the table undid a later one](2725-replacement-of-a-folder-inside-the-table.md) |
| 2726 | [A retry brought back a partition that had come and gone](2726-partition-that-came-and-went.md) |
| 2727 | [A commit was called unmade because its table was moved](2727-table-moved-just-after-a-commit.md) |
| 2728 | [A replacement exited with 2 for causes that can pass](2728-missing-table-exits-with-2.md) |
| 2730 | [A cluster that was not finalized dropped Spark's rules for text](2730-spark-rules-dropped-before-finalize.md) |
| 2750 | [VACUUM and retries misread an Iceberg folder whose old metadata is pruned](2750-second-entries-and-pruned-metadata.md) |
| 2753 | [VACUUM could not erase rows once the Delta log had been cleaned](2753-erasure-after-a-log-clean-up.md) |
| 2754 | [A lake table dropped a user's view of the same name](2754-dbt-dropped-a-users-view.md) |
| 2755 | [A retried CREATE TABLE IF NOT EXISTS brought a dropped table back](2755-idle-creation-brings-a-table-back.md) |
| 2756 | [A list of erasures was passed over](2756-a-list-of-erasures-was-passed-over.md) |
| 2757 | [A misspelled `UNDONE_STEPS` meant none](2757-a-misspelled-step-meant-none.md) |
| 2758 | [Faults in the new VACUUM, DROP and REPLACE](2758-faults-of-the-new-vacuum.md) |
| 2760 | [`dbt.datediff` counted an hour too many from a local time to an instant](2760-datediff-from-a-local-time-to-an-instant.md) |
| 2780 | [Two hyphens in a variable cut a SET short](2780-hyphens-in-a-variable.md) |
| 2781 | [Folders that 0.4.0 declared were not read by Spark's rules](2781-old-folder-tables-kept-old-rules.md) |
| 2784 | [After two windows, a list had the order of the wrong one](2784-order-after-two-windows.md) |
| 2785 | [A declared column took its value from the table's LOCATION](2785-value-from-a-location.md) |
| 2786 | [A window undid the order of a generator or a sort](2786-order-past-windows.md) |
| 2787 | [A lasting view's NULL became an integer](2787-null-of-a-lasting-view.md) |
| 2788 | [A member of an enumeration gave a variable its name](2788-enumeration-as-a-variable.md) |
| 2810 | [A column of text ignored a written cast](2810-cast-ignored-by-a-text-column.md) |
| 2811 | [An upsert converted the table's own text](2811-upsert-converted-the-tables-text.md) |
| 2812 | [A join failed if its left key overflowed and the right one could](2812-one-join-key-overflows.md) |
| 2813 | [`coalesce(share, 0)` failed for a stored quotient](2813-stored-quotient-beside-zero.md) |
| 2840 | [Other new days refuse the retry of a day that nobody has touched](2840-other-days-refused-a-retry.md) |
| 2841 | [A table of the default dialect was taken for one of Spark's](2841-default-table-taken-for-sparks.md) |
| 2842 | [A table's string was printed again from a file's type](2842-string-printed-from-a-files-type.md) |
| 2843 | [`job wait` wrote a removed copy again](2843-job-wait-wrote-a-removed-copy-again.md) |
| 2870 | [A function around EXCEPT lost a leading zero](2870-a-function-around-except.md) |
| 3000 | [Taking turns after losses ignored priorities and deadlines](3000-turns-ignored-priorities.md) |
| 3001 | [After a rack has been away for over a minute, the cluster cannot save](3001-no-room-after-a-long-absence.md) |
| 3002 | [A new leader does not give a returning worker its places back](3002-places-forgotten-by-a-new-leader.md) |
| 3003 | [Repair waits for any job that was open at a death](3003-repair-waits-for-any-open-job.md) |
| 3030 | [`dbt.datediff` was one short from a skipped midnight](3030-dbt-dates-from-a-skipped-midnight.md) |
| 3031 | [`dbt --state DIR retry` repeated a committed write](3031-dbt-retry-with-a-global-flag.md) |
| 3034 | [An export went on after its folder in S3 was removed](3034-export-went-on-after-a-removal.md) |
| 3035 | [A merge overwrote the key '007' with the number 7](3035-dbt-keys-compared-as-numbers.md) |
| 3036 | [`dbt.datediff` dropped a string's time of day beside a date](3036-dbt-datediff-of-a-date-and-a-string.md) |
| 3037 | [A spine of hours between two dates had 24 rows when the clocks changed](3037-dbt-spine-of-hours.md) |
| 3038 | [`dbt retry` repeated the first write of a table that reads itself](3038-dbt-retry-of-a-first-table.md) |
| 3039 | [A paused writer committed into the log of a Delta table that was started afresh](3039-commit-into-a-successors-log.md) |
| 3060 | [RESTORE of an Iceberg table took back a partitioning from long before](3060-restore-guessed-the-partitioning.md) |
| 3061 | [Files of a retyped partition column were misread](3061-retyped-partition-column-misread.md) |
| 3062 | [A clean-up of its log dropped a revived Delta table again](3062-revived-delta-table-dropped-again.md) |
| 3063 | [RESTORE to a time undid the ALTERs of an Iceberg table from before it](3063-restore-to-a-time-undid-earlier-alters.md) |
| 3064 | [The alert of a failed write ended although no row had changed](3064-alert-ended-without-new-rows.md) |
| 3065 | [A change gave a table of two replicas three](3065-change-added-a-replica.md) |
| 3066 | [A client of 0.4.0 still vacuums and exports after an upgrade is finalized](3066-old-client-acts-alone.md) |
| 3067 | [A report did not explain the work that a short pause had cost](3067-report-of-a-pause.md) |
| 3068 | [RESTORE brought a column of imported files back as NULL](3068-restored-column-of-imported-files.md) |
| 3069 | [VACUUM kept the files of a snapshot that another engine had expired long before](3069-erasure-after-an-old-expiry.md) |
|  | [In the Spark dialect, a model could not change between a table and a view](dbt-macros-in-the-spark-dialect.md) |
|  | [A model that changed between a view and a lake table left stale rows behind](dbt-relation-left-behind.md) |
|  | [Snapshots mishandled dates and local times](dbt-snapshot-times.md) |
| 4030 | [A snapshot left a live row without a current version](4030-dbt-snapshot-without-a-current-version.md) |
|  | [A dbt macro that cast a column to its own type cut its nanoseconds](dbt-described-types-cut-nanoseconds.md) |
|  | [The stand-in for the next release stopped its leader](greeting-before-the-leader-is-finalized.md) |
|  | [Two join keys that both overflowed did not match](join-keys-that-both-overflow.md) |
|  | [After a RESTORE, a night skipped its refund and its merge](night-after-a-restore.md) |
|  | [A recovery's request ids were not loaded from S3](request-ids-of-a-recovery-in-s3.md) |
| 3032 | [A view whose query repeats a name swapped its columns](3032-view-of-namesakes-swapped-columns.md) |
| 3033 | [The name of NULL's folder was taken for a value](3033-name-of-nulls-folder.md) |
| 1924 | [Parts of a merge ignored free disk](1924-parts-ignored-free-disk.md) |
| 3101 | [Strings beside a folder's numbers lost their zeros](3101-strings-beside-a-folders-numbers.md) |
| 3105 | [An alias hid a column that only unsampled files have](alias-hid-an-unsampled-column.md) |
| 3160 | [The check after a Delta commit advised undoing another client's commit](3160-advice-to-restore-anothers-commit.md) |
| 3161 | [VACUUM failed on things that it only consults](3161-vacuum-failed-on-what-it-consults.md) |
| 3163 | [One failure of the catalog made VACUUM delete a second entry's files](3163-a-failure-hid-a-second-entry.md) |
| 3164 | [A retry undid a correction that had kept its file](3164-correction-beside-a-swapped-file.md) |
| 3232 | [A sampled inner table hid an outer table's late key](3232-inner-table-hid-a-late-key.md) |
| 3233 | [Spark skipped the NaNs of a file that Tidewater wrote](3233-spark-skipped-nan-by-our-bounds.md) |
| 3236, 3360, 4104 | [A repeated `sep=;` was a row, and names that look alike were two columns](3236-separator-lines-and-lookalike-names.md) |
| 1922 | [Merges of a compact shuffle ran out of memory](compact-merges-out-of-memory.md) |
| 2005 | [The default plan of 800 small workers merged a compact shuffle](compact-shuffle-merged-by-default.md) |
| 2342 | [A few hundred wide tables filled the catalog](2342-wide-tables-filled-the-catalog.md) |
| 2343 | [A save of many files left a worker over its cap](2343-a-save-of-many-files-pinned-the-heap.md) |
| | [Ordinary rows were counted as if they had a hot value](spilled-rows-taken-for-a-hot-value.md) |
| 2051 | [An INSERT filled a replaced table by the old order of its columns](2051-an-insert-kept-the-old-order-of-columns.md) |
| 2344 | [A script of the Spark dialect ignored the planning timeout](2344-a-spark-script-ignored-the-planning-timeout.md) |
| 2459 | [A setting before a write refused its request id](2459-a-setting-refused-a-request-id.md) |
| 2460 | [In Python, a `timedelta` was taken for a time of day](2460-a-timedelta-was-a-time-of-day.md) |
| 2490 | [An upload went to disks that had no room for its file](2490-uploads-went-to-disks-without-room.md) |
| 2491 | [Small saves gathered on the same three workers](2491-small-saves-gathered-on-three-workers.md) |
| 2524 | [The page lacked views and remembered tables](2524-the-page-lacked-views.md) |
| 2603 | [A statement on a hung mount ignored the planning timeout](2603-a-hung-lake-ignored-the-planning-timeout.md) |
| 2604 | [Over 256 small inserts at once were refused](2604-small-inserts-were-refused.md) |
| 2605 | [A stuck rival held up every change of its table](2605-a-stuck-rival-held-up-every-change.md) |
| 2642 | [The Spark plug-in ignored a cancel after a reset connection](2642-the-plug-in-ignored-a-cancel.md) |
| 3230 | [dbt stored a field of a text file otherwise than it is written](3230-dbt-printed-a-files-field.md) |
| 3231 | [Strings lost their zeros beside a column that is not scanned](3231-strings-beside-an-unscanned-column.md) |
| 3260 | [Exports ran again after a recovery](3260-exports-ran-again-after-a-recovery.md) |
| 3261 | [An INSERT of no rows counted as the table's last save](3261-no-rows-counted-as-a-save.md) |
| 3300 | [Stand-ins stayed for ever on a cluster of few failure domains](3300-stand-ins-stayed-on-few-domains.md) |
| 3302 | [A worker that was drained while it was being filled never exited](3302-drained-while-being-filled.md) |
| 3262 | [Spark's JSON functions failed with an internal error on workers of 0.4.0](3262-new-functions-on-old-workers.md) |
| 3201, 3332 | [A Delta table's first write was read before its commit](3201-an-uncommitted-first-write-was-read.md) |
| 3202 | [A retry gave a LOCATION its name again](3202-a-retry-gave-a-name-again.md) |
| 3203 | [A statement's retry changed a Delta table that was restored from a backup](3203-a-retry-changed-a-restored-table.md) |
| 3234 | [The example dropped a late scan without a flag](3234-the-example-dropped-a-late-scan.md) |
| 3235 | [Nested date macros of dbt were too long](3235-nested-date-macros-were-too-long.md) |
| 3263 | [A recovery defined a view of an earlier version before its table](3263-a-view-came-before-its-table.md) |
| 3264 | [An open request lost its alert, and `job show` did not know it](3264-an-open-request-lost-its-alert.md) |
| 3265 | [The retry of a lake write that was on time counted as late](3265-an-idle-retry-was-late.md) |
| 3330 | [With DISTINCT, a file's `NA` was stored as NULL in a column of text](3330-a-groups-key-was-stored-as-null.md) |
| 3331 | [`dbt.datediff` missed the offset of the session's own zone](3331-datediff-missed-the-zones-own-offset.md) |
| 3800 | [`recover` named a table with a dot ambiguously](3800-recover-named-a-table-ambiguously.md) |
| 3801 | [A recovery's definitions stopped at a missing folder](3801-definitions-stopped-at-a-missing-folder.md) |
| 3802 | [The gateway waited for a connection that had not begun TLS](3802-the-gateway-waited-for-an-unused-connection.md) |
| 3803 | [An overwrite of a partition failed with a raw error beside one of its table](3803-a-raw-error-beside-an-overwrite.md) |
| 3102 | [`dbt.datediff` misplaced a string with an offset](3102-datediff-ignored-an-offset.md) |
| 3804 | [A new column made a table with a change feed unreadable](3804-a-column-broke-a-change-feed.md) |
| 2002 | [A spill store that kept losing objects held a job until its limit](2002-a-store-kept-losing-objects.md) |
| 2004 | [A cancelled job waited out an outage of the spill store](2004-a-cancelled-job-waited-for-the-store.md) |
| 2209 | [A wrong spill store exited with 1](2209-a-wrong-spill-store-exited-with-1.md) |
| 2601 | [A hung spill folder kept a member from starting](2601-a-hung-spill-folder-kept-a-member-down.md) |
| 2602 | [An export to a hung mount held every slot](2602-an-export-to-a-hung-mount-held-every-slot.md) |
| 2417 | [The listing of open uploads renewed no keys](2417-the-listing-of-uploads-renewed-no-keys.md) |
| 1921 | [A silent upload was given 22 minutes](1921-a-silent-upload-was-given-22-minutes.md) |
|  | [A slow spill store was taken for an outage](a-slow-store-was-taken-for-an-outage.md) |
|  | [A store that answers 403 for an absent object was never used](a-store-that-hid-absent-objects.md) |
|  | [A leader without a spill store left every job's objects](a-leader-without-a-store-left-its-objects.md) |
|  | [Two cuts of a third unseated a healthy leader](two-cuts-unseated-the-leader.md) |
| 1926 | [A new leader declared distant workers dead](1926-a-new-leader-declared-distant-workers-dead.md) |
| 1927 | [Equal disks and links were called slow](1927-equal-disks-and-links-were-called-slow.md) |
|  | [A worker whose data disk hung was never called slow](a-worker-whose-data-hung-stayed-up.md) |
|  | [A worker whose data folder was deleted went on acknowledging entries](a-deleted-log-went-on-voting.md) |
|  | [A surplus replica could be deleted while the live holders shared a failure domain](surplus-deleted-beside-holders-of-one-domain.md) |
| 2006 | [The large sample's computed keys filled the planner's memory](2006-computed-keys-filled-the-planner.md) |
| 3900 | [Python called a failure retryable whose request id was closed](3900-python-called-a-closed-request-retryable.md) |
| 3901 | [A retry without a cluster undoes a correction after empty folders are deleted](3901-a-clean-up-deletes-the-receipts.md) |
| 1923 | [Each job remembered every worker that had ever joined](1923-jobs-remembered-every-worker.md) |
| 1925 | [A long job waited a minute for its share, at any priority](1925-long-jobs-waited-at-any-priority.md) |
| 1928 | [A worker with wrong S3 keys was no longer excluded](1928-a-refused-worker-was-not-excluded.md) |
| 2210, 2345 | [A healthy spill store did not count as room](2210-a-healthy-store-did-not-count-as-room.md) |
| 3301 | [A job waited for the space of a table that only it pinned](3301-a-job-waited-for-a-table-that-it-pinned.md) |
| 3362 | [A missed hot partition with a few long rows crawled, or ran out of memory](../missed-hot-keys.md#long-rows) |
| 4031, 4032, 4100 to 4103 | [The Spark dialect typed VALUES, and named CSV columns, otherwise than Spark](4031-inline-tables-and-csv-headers.md) |
| 3333, 3361 | [A part of a JSON column lost its values along with its type](3333-a-part-lost-its-type-and-its-values.md) |
|  | [A small query left objects in the spill store](a-small-query-left-its-objects.md) |
|  | [A join on a boolean was taken for a selective one](a-boolean-key-was-joined-first.md) |
|  | [The Spark dialect refused `grouping_id()` in ORDER BY](grouping-id-in-order-by.md) |
|  | [A save kept two replicas although workers and space were ample](a-save-kept-two-replicas.md) |
|  | [A scheduler's records of workers took more than was counted](a-schedulers-workers-took-more-than-counted.md) |
| 4132 | [A job was blamed for a crash that an ended job had caused](blamed-for-the-crash-of-an-ended-job.md), and its first fix let a task go on crashing workers |
| 4060 | [A recovered table of the Spark dialect got the default dialect's rules](4060-recovery-changed-a-tables-rules.md) |
| 4062 | [A replacement that 0.2.0 had published was called failed](4062-an-old-replacement-was-called-failed.md) |
| 4063 | [A replacement that 0.4.0 had left half done was finished over a correction](4063-an-old-record-was-continued-unchecked.md) |
| 4130 | [A retry missed an abandoned Iceberg commit that had added no file](4130-abandoned-commits-that-were-missed.md) |
| 4230 | [A retry misses an abandoned Iceberg commit in a folder that the table has forgotten](4230-an-abandoned-commit-in-a-forgotten-folder.md) |
| 4231 | [A request failed on an Iceberg table whose former bucket was gone](4231-a-former-bucket-refused-a-request.md) |
| 4232 | [`job cancel` calls a request failed while another attempt commits it](4232-a-cancel-called-a-committing-request-failed.md) |
|  | [`--save` after USE replaced the default schema's table](save-after-use.md) |
|  | [A lack of rights was blamed on the file system](wrong-advice-for-a-read-only-partition.md) |
|  | [Leads in the client that needed no fix](dismissed-leads-in-the-client.md) |
| 4000 | [A spill store that could not read a few objects was never given up](4000-a-store-that-could-not-read-a-few-objects.md) |
| 4033, 4164 | [JSON's `"NA"` became NULL beside arrays or objects](4033-a-string-beside-arrays-was-null.md) |
| 4034, 4035, 4160 to 4163, 4166, 4203 | [`SELECT *` had columns that no file has](4034-keys-became-columns.md) |
| 4165 | [Flight SQL's catalog listed a struct's fields as columns](4165-flight-listed-fields.md) |
| 4200 to 4202 | [A snapshot repeated a row whose key has a NULL](4200-a-null-key-was-repeated.md) |
|  | [A client that lost a race in an Iceberg catalog, and was killed, could never retry](a-lost-race-refused-its-retry.md) |
