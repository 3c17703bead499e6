# Jobs were refused for a full queue

Bug 112 of the audit of `bdc434ae`.

**How it showed.** From about 40 rollups on, or sooner beside one wide query, further jobs ended with exit code 3, although the disks were empty.

**Cause.** The limits on the open jobs' plans protect the memory cap and the size of a snapshot. The client took the refusal as final.

**Fix.** The client recognizes that refusal, says that it waits, and asks again every second. Python, the Spark plug-in and the gateway use the same
code. Ctrl-C, or a gateway's client that goes away, ends the wait between two tries. The outcome is then unknown only if an earlier try got no answer.
The leader now checks for room before it writes to the log, and `waiters.rs` gives room to the oldest waiter first.

**Test.** `a_job_that_waits_for_room_is_overtaken_only_by_small_plans` in `crates/control/control/tests/scenarios/lists.rs`, and
`a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs` in `crates/programs/cli/tests/commands/pipelines.rs`.

**Cost.** No format changes. The wait has no limit of its own: it lasts until enough earlier jobs have ended, and a job's time bound starts when it is
accepted. A client of 0.2.0 still exits with 3. Under a leader of 0.2.0 a new client waits, but in no particular order.

**A job over a cluster table could wait for ever.** Its submission only names the table, so the leader took its plan for a small one, and the catalog
then refused it. It never got a place among the waiters, and each try cost a log entry. The leader now counts the table's files. The test is
`the_files_of_a_cluster_table_count_towards_a_waiting_plan`.

**Clients that had given up kept an empty queue full (bug 143).** A client of 0.2.0, or one that is killed, starts again with a new id. It then waited
behind its own earlier tries, for ever. Room is now kept only for a client that has asked twice, which one of 0.2.0 never does. If there has been room
for the first waiter for 5 s and none has taken it, any plan that fits is accepted. The test is `clients_that_gave_up_do_not_keep_the_queue_full`.
The cost is that a job can be overtaken in its first second of waiting, so the waiters of the two tests above now ask twice, as a client does.
