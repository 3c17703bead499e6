# Bugs in the worker process, the network and the store

| Found by | What happened | Cause | Test |
|---|---|---|---|
| 150 callers on each service that announced a 1 MiB frame and stalled after 900 KiB | A worker capped at 64 MiB reached 160 MiB | Each shuffle request was limited, but not their sum. Every server now takes a large frame's room from a shared allowance before it reads it | `garbage_and_stalled_frames_neither_stop_a_worker_nor_breach_its_cap` |
| Filling all five workers' disks in the middle of a rollup | The job was still running after 70 s | Four workers were benched. The last cannot be, and it spread its failures over dozens of tasks, each with its own retries. Retrying the most-failed task first ended it after 28 s | `a_job_fails_soon_when_every_disk_is_full` |
| `up_again_restarts_only_what_is_not_running`, once, on a loaded machine | A worker that was started just after a kill ended with "another worker is using the data folder" | A dying process lets go of its locks and its port one by one, and `cluster up` watches only the first. A starting worker now waits up to 3 s for the others | `a_worker_waits_a_moment_for_its_last_process_to_let_go` |
| `down_stops_even_the_frozen_and_keeps_the_data`, in 4 of 90 runs | `cluster down` counted a worker that the test had killed | The test's fault: it took a process for dead when its first thread was a zombie, and now waits for all of them. `cluster down` had the like fault, in waiting only for the lock, and now waits for the process | The same |
| Review | `cluster up` brought a drained or removed worker back | Nothing told its slot from that of one that had crashed. Its folder now has a mark, and only a larger `--workers` fills the slot again | `workers_are_drained_and_removed` |
| Review | Frames from peers could take a quarter of the cap | The limit was a guess. It is now the size of the largest snapshot, 7.7 MiB at a cap of 64 MiB, and `MemoryPlan` states it beside the clients' 4 MiB | None of its own |
| A pivot: 365 sums of doubles, each with a FILTER | A worker capped at 64 MiB reached 93 MiB, and 359 MiB with 1,000 sums, ROLLUP and DISTINCT | A sum of doubles has 48 lanes, and each takes room in every batch and layout even while it is zero. Most batches needed a new layout, and the run buffer kept them all uncounted. It now spills for them too, the plan takes the lanes' room from the task, and a query too wide for that is refused. The same pivot peaks at 43 MiB. The price is a smaller scan: in one query of 250 such sums it had room for 183 columns, and now for about 130 | `a_pivot_of_a_year_stays_within_the_cap_and_a_far_wider_one_is_refused` |
| Looking for more of the same | The largest CUBE with 4 sums of doubles reached 81 MiB, and with 20, 299 MiB | Each grouping set has a packer and a layout of its own, at about 75 bytes a lane. That is counted now too, so at 64 MiB such a CUBE may have one sum of doubles. Naming only the lanes in use would lift the limit | `a_large_cube_of_many_sums_of_doubles_is_refused` |
| Review | A compressed block of 1,000 constant lanes came back as one batch of 2,048 rows, 16 MB as groups | Only its rows were limited. Now its words are, by writer and reader alike. No fuzz target had reached that reader, and `blocks` now does | `wide_records_that_pack_small_do_not_come_back_in_huge_batches` |
| A seccomp filter that denied only `io_uring_enter` | Every worker aborted in its first job that spilled | Only a failure to set up a ring led to the fallback. A ring that accepts no operation is now dropped too, and the worker logs it once | `workers_that_are_denied_io_uring_finish_a_job_that_spills_and_log_it_once` |
| Review | `node --data DIR` erased `DIR/runs` in a folder that was not Tidewater's | Nothing marked a data folder. One that is neither empty nor marked is now refused | `a_worker_refuses_a_folder_that_is_not_its_own` |
| Looking for more of the same | `cluster up` adopted any `workers`, `logs` and `locks` folders, and overwrote `cluster.new`. The sweeper and the clean-up of staged output went by a folder's name alone | Each now checks a mark or the folder's contents | `a_new_local_cluster_takes_over_nothing_that_is_in_its_folder`, `the_sweeper_removes_only_a_temporary_clusters_folder`, `a_folder_that_is_only_named_like_a_staged_one_is_left_alone` |
| The same search | An export to S3 deleted the `part-` files that Spark had written there while the job ran, and exited with 0. By reading, it would also have taken Spark's `_SUCCESS` for its own | The folder was checked only before the job. It is now checked again, and only names of the export's own pattern are deleted | `what_another_program_writes_while_the_job_runs_is_left_alone` |
| The same search | A worker that returned under a new id deleted its copy of a file whose other holders were all down | The catalog lists a new id for nothing. An unlisted copy is now kept until two holders are up | `a_worker_that_returns_under_a_new_id_does_not_delete_the_last_copy` |

**A large plan.** Those frames were limited, but nothing was set aside for them or for what they become. A job over
21,000 files with paths of about 170 bytes raised the peak of a follower from 43 to 55 MiB, and of the leader to 60 MiB,
while a rollup was mapping. The first cure took a job's list out of that job's own tasks, which left the jobs beside it
uncovered. [long-lists.md](../long-lists.md) has the second, and what is still open.

**Not a leak.** After 12 saves in a row, 366 files were seen on disk. A replaced version is kept for 2 s. Eight saves on 15
workers left 90 files, and 5 s later exactly the last table's 45. `the_files_of_replaced_tables_are_collected` guards it.

**A test, reviewed.** `a_worker_that_was_removed_while_frozen_joins_again_as_a_new_one` waited for the old id to go, and took
any failure of `cluster remove` for "not yet". It now requires that the id is gone as soon as the removal is confirmed and
never returns, that the only refusal is "is not down", and that the same process makes the cluster four again.

## Changed tests, reviewed

| Change | Verdict |
|---|---|
| `a_worker_that_was_removed_while_frozen_joins_again_as_a_new_one` waits for four workers up | Stricter. The old wait was content with three, and the old id must still never be listed |
| `is_alive` waits for a process's last thread | Stricter: a process counts as gone later than before, never sooner |
| The plan for 800 workers must say 799 tasks | Stricter than finding "800" anywhere, and true, since that leader takes none. It now matches the whole number |
