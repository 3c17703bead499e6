# Bugs in the control plane

Each has a test in `crates/control/control/tests/scenarios`.

| Found by | What happened | Cause | Test |
|---|---|---|---|
| A scripted story that crashed the leader the moment that all workers were up | No leader was ever elected again | Workers counted as up once the leader had promoted them, but in the joint configuration the founder's vote was still needed. Each now says for itself when it has seen its promotion through | `a_cluster_that_has_just_said_it_is_up_survives_its_founder` |
| Reading the code | A worker whose runs filled its disk could keep them for ever | Runs are dropped when the log says that the job has ended, and the log could not be written. A worker whose log is stalled now gives up its runs | `a_worker_whose_runs_leave_no_room_for_its_log_gives_them_up` |
| Reading the code | A table could be confirmed as saved when two of a file's three holders had died in the last 3 s | The leader trusted every holder that it had not yet declared dead, and for an upload even those that it had. It now calls the roll of the holders first, and a job whose result has lost its copies goes back to work | `a_result_is_not_saved_on_holders_that_have_just_died`, `an_upload_is_not_saved_on_holders_that_have_just_died` |
| The simulator | The copies of workers that died together with the leader were never repaired | The new leader had no session with them to lose, so nothing started a survey | `the_copies_of_a_leader_that_died_are_replaced` |
| Reading the code | A local cluster admitted jobs of N times its free disk | Each worker reported the same file system. Disks are now told apart by host and device | `a_disk_that_workers_share_is_counted_once` |
| Review | Workers that all had one label saved **one copy**, with only a warning | Two copies were required only where there were two labels. Such a save is now refused, and so is a drain that would lead there. A lone worker still saves, and says that it has one copy | `workers_that_share_a_label_refuse_to_save`, in `crates/programs/cli/tests/commands` |
| Review | After an election, a job's report forgot the workers that it had lost, and `job list` showed no progress for a moment | Losses were the leader's alone, and waiting requests were served before the first tick. A job that has lost a worker now puts its tally in the log, at most every 2 s, and a new leader adds those that died with the last. The input that the dead leader itself had mapped was still missing from `redone`: see below | `a_new_leader_reports_earlier_losses_and_the_progress_so_far` |
| The simulator | A drain never ended if every copy of one of the worker's files was corrupt | It waited for a repair that had no source. It no longer waits for a file that every holder has failed to fetch | `a_drain_does_not_wait_for_a_file_whose_every_copy_is_corrupt` |

## A failure that is not a bug

One of three nights on 16 million rows that lost 7 of 15 workers, the leader among them, could not fetch its
table: the one with the loss at 90%. The job took 1.8 s, less than an election, so it had been committed before the seven
were lost, in the moment before its client exited. One file's three holders were among them. Three copies outlive
any two losses, not seven, and nothing that happens before the commit can change that.

That moment was longer than it had to be. From its last line of output to its exit, the client took 4 to 25 ms (eight
runs, 15 workers, a busy machine). `strace` showed 10 to 23 ms in truncating the `--report` file, at the time when every
worker is deleting its runs. The report is now overwritten in place, and eight more runs took 2 to 5 ms.
What is left is one log entry after the roll call, and the end of the process.

## Admission

**A job was refused for the disk that the one before it was still giving back.** On 1,000 workers sharing one disk, the
second of two nights ended with exit code 3: the first's 20 GB of runs were being removed, and free disk is as old as
the last heartbeat. The leader now remembers for 15 s the room that an ended job will leave.
Test: `a_job_is_not_refused_for_the_runs_of_one_that_has_just_ended`.

**A job was refused for disk that had been freed a second earlier.** The audit's `every_disk_fills_up` found it: a
worker's figure can be 1.5 s old. The leader now has the client ask again until every figure is newer than its first
try, so a true refusal takes 1.6 s. Test: `a_job_is_not_refused_for_disk_that_has_just_been_freed`.

## Reports and upgrades

**`redone.input_bytes` left out what a lost leader had mapped.** Nobody who survives knows which splits those were, and
putting that in the log would cost an entry every few seconds. But a total is enough. Each task now carries the input
handed out so far, workers tell the next leader the latest that they heard, and when the job succeeds, all beyond its
input was read again. A task that only waited for a slot counts too, and while the job runs the figure is still the low
one. Test: `input_that_a_lost_leader_had_mapped_counts_as_read_again`.

**A worker panicked on a data folder from an older build,** whose entries passed their checksums but could not be
decoded. The folder now names its format, and another is refused with advice. The number is raised by hand.
Test: `a_folder_of_another_format_is_refused_and_left_alone`.

**A job beside a very long list of files could pass the cap, and a long upload or plan could unseat the leader.** See
[long-lists.md](../long-lists.md). Tests: `jobs_beside_a_very_long_list_of_files_stay_within_the_cap`,
`heartbeats_do_not_wait_behind_a_long_list`.

**Workers in containers still counted one disk several times.** Disks were told apart by the host in each worker's address, and
the containers of one machine have different addresses. A file system's id now includes the kernel's boot id, and workers with
the same id count once if they share a host or a failure domain. The id alone would be simpler, but virtual machines that are
restored from one snapshot have the same boot id, and jobs would be refused for disks that exist. Containers that are each
given their own failure domain, or whose folders are in their own overlay file systems, still count separately. Found by
reading. Test: `a_disk_that_containers_with_different_addresses_share_is_counted_once`.

**Checked on real processes.** Eight workers shared one small file system. With 100 MiB free, a job that needed 425 MiB was
refused with exit code 3, and the message counted the 100 MiB once. When the disk was filled 1 s into a job of 12 s and kept
full, the job failed with the disk's error after 25 s. With 20 MB kept free it still made some progress, and failed after 43 s.
The same job succeeded once the space was freed. Each case was run once. After [a later fix](early-simulator.md) to which workers count
as failing, the two failures took 52 and 30 s. The rule is checked every 20 s, so one missed check costs that much.
