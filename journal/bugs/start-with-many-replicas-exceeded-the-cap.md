# As many table files as are allowed took a worker of 64 MiB to 78

Bug 109 of the audit of `bdc434ae`.

**How it showed.** A worker that held 66,000 table files took over 50 MiB after a restart, and the sample rollup then took it beyond its cap.

**Cause.** At a start, each replica was put in the queue of events, at several hundred bytes each, and was also listed with its path. The allocator
kept that memory afterwards.

**Fix.** The inventory goes straight to the control plane, and the worker returns the freed memory before it starts to serve. The 160 bytes
that each held replica takes besides its entry in the catalog now come out of the tasks' memory, as the plans of open jobs do.

**Test.** `a_worker_stays_within_its_cap_with_as_many_table_files_as_are_allowed` in `tools/reproductions/saved.py`, and
`tasks_leave_room_for_the_replicas_that_their_worker_holds` in `crates/control/control/tests/scenarios/lists.rs`.

**Cost.** The limit on files is unchanged, and so is the format. A worker that holds over 6,500 replicas has less memory for tasks, by up to a sixth of its cap.
The planner does not know that, so a job that only just fits an empty worker can fail there for lack of memory.
