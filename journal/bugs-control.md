# Bugs in the control plane

Each has a test in `crates/control/tests/scenarios`.

| Found by | What happened | Cause | Test |
|---|---|---|---|
| A scripted story that crashed the leader the moment that all workers were up | No leader was ever elected again | Workers counted as up once the leader had promoted them, but in the joint configuration the founder's vote was still needed. Each now says for itself when it has seen its promotion through | `a_cluster_that_has_just_said_it_is_up_survives_its_founder` |
| Reading the code | A worker whose runs filled its disk could keep them for ever | Runs are dropped when the log says that the job has ended, and the log could not be written. A worker whose log is stalled now gives up its runs | `a_worker_whose_runs_leave_no_room_for_its_log_gives_them_up` |
