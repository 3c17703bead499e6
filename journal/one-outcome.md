# One outcome for a statement

**Problem.** The exit code, the cluster's record, `--report`, `job show` and `job wait` each mapped errors and states in their own way, and disagreed:
`job wait` exited with 0 where `job show` said `failed`, for a statement whose outcome nobody knew (bugs 709 and 713).

**Choice.** `StatementOutcome` is `Applied`, `NotApplied` or `Unknown`. A command gets it from `Error::outcome`, and an observer from `Statement::outcome`.
The exit code, the recorded state and `DisplayedState` are functions of it.

| Option for showing `unknown` | Why not, or why |
|---|---|
| A new `JobState` | No job is ever in that state, and it would change a format |
| A new field beside `state: failed` | Whoever believes `failed` appends twice |
| **A displayed state that replaces the job's in the JSON** | Chosen. Scripts that poll `state` must learn one value |

**Not done.** Restarts are still decided from the words of messages (`is_change_conflict` and its kin in `protocol.rs`). A typed cause in `Failure` needs a
format change, and a leader of 0.3.0 sends only words. The command and the gateway still have a driver each. A request id is still registered only by its
last job, which is the cause of bugs 727 and 729 and of the gap in 712.
