//! The scheduler of one job, which runs on the leader. It decides which worker runs each task, and what to
//! recompute after a fault. It does the work of Spark's `DAGScheduler` and `TaskSetManager`, and recovers by
//! lineage as they do (Zaharia et al., NSDI 2012).
//!
//! There is no I/O and no clock here. Events come in as calls that carry `now`, and tasks and
//! [`SchedulerAction`]s go out, so the same calls always give the same answers. Failure detection, messages
//! and sharing slots between jobs are left to the caller.
//!
//! - One attempt at each task is accepted, and only if it covers exactly what was asked for.
//! - An accepted run joins one *run batch* of its consumer and never leaves it, so no row is counted twice.
//! - A lost run is recomputed only if it has no copy and something needs it, from the same inputs, and before other tasks.
//! - Retries have a limit, every attempt has a timeout, and the job has a [`JobScheduler::time_bound`].
//! - A job succeeds only when each range covers all its input once, the rows add up, and the result has its
//!   replicas.
//!
//! The modules form layers, and each uses only those above it in this table. The *policies* own their private
//! state, and act on the shared state through `execution`.
//!
//! | Layer | Module | Owns or decides |
//! |---|---|---|
//! | State | `graph` | The stages, each task's state, the run batches and the queues |
//! | | `workers`, `disk` | Each worker's state and what that allows, and its free space |
//! | | `runs` | What each run covers, and which workers hold it |
//! | | `work` | The count of operations, by which a leader bounds its steps |
//! | | `job` | The plan and the time bound, which never change |
//! | | `reduce_side` | Every rule in which a reduce-side merge differs from a grid |
//! | | `execution` | The graph, the workers, the runs, and the running attempts that connect them |
//! | Data flow | `execution::batching` | Which batch an accepted run joins, and when its readers can start |
//! | | `execution::materialized` | When the readers of a stage's files can start |
//! | | `extra_slots` | Which waiting readers keep their progress while their worker recomputes |
//! | | `preemption` | Which attempt gives up its slot |
//! | | `redirects` | What running attempts are told of lost inputs |
//! | | `execution::lineage` | What is recomputed after a loss |
//! | | `execution::adoption` | Which runs from earlier leaders are kept |
//! | | `execution::layout` | Which workers are in which locality group |
//! | | `execution::transitions` | What follows when a worker changes state |
//! | Policies | `crashes`, `retry`, `exclusion` | The failure history of tasks and of workers |
//! | | `speculation` | Speculative attempts and timeouts |
//! | | `run_checks` | When a worker reads its own runs to find the corrupt ones |
//! | | `full_disks` | Which workers take no tasks for a while, because their disks are full |
//! | | `waiting` | When the job waits for absent members, and does not redo their work |
//! | | `faults` | What each error is evidence of |
//! | | `slow` | Excluding slow workers, and whether to fetch or recompute their runs |
//! | | `capacity` | How fast each worker is, and when it leaves a task to a faster one or to one with more disk |
//! | | `balance`, `dispatch` | Which workers help other groups, and which task a worker gets next |
//! | | `copies` | Which runs are copied to a second worker |
//! | | `passes` | Which runs are deleted, and which ranges wait, when the disks are too small |
//! | | `result_room` | Which runs give way to the job's files |
//! | | `remapping` | When splits are mapped again, to spread their runs over more workers |
//! | | `splitting` | When a task is split into fragments |
//! | | `placement`, `rooms`, `result`, `restoring` | The files that stages write, and their replicas |
//! | | `metrics` | The counts for the coverage check, the report and the progress bar |
//! | Entry | `scheduler` | [`JobScheduler`], which passes events to the other modules |

mod action;
mod backoff;
mod balance;
mod capacity;
mod connections;
mod containers;
mod copies;
mod crashes;
mod disk;
mod dispatch;
mod exclusion;
mod execution;
mod extra_slots;
mod faults;
mod full_disks;
mod graph;
mod ids;
mod job;
mod loss_series;
mod metrics;
mod passes;
mod placement;
mod preemption;
mod redirects;
mod reduce_side;
mod remapping;
mod restoring;
mod result;
mod result_room;
mod retry;
mod rooms;
mod run_checks;
mod runs;
mod scheduler;
mod slow;
mod speculation;
mod splitting;
mod waiting;
mod work;
mod workers;

pub use action::SchedulerAction;
pub use capacity::Weakness;
pub use crashes::CrashRecord;
pub use extra_slots::ExtraSlots;
pub use placement::ReplicaPlacement;
pub use rooms::{Fit, Rating, ReplicaRoom, ReplicaRooms};
pub use scheduler::{CompletedJob, JobScheduler};
pub use work::StepBudget;
