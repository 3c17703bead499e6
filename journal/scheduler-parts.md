# Splitting the scheduler

`Schedule` had 32 fields and 12 `impl` blocks, and any of them could change any field. It now has 11 fields and two blocks,
which pass events to the parts that [`lib.rs`](../crates/control/scheduler/src/lib.rs) lists.

| Option | Verdict |
|---|---|
| Fully separate parts that exchange events | Rejected by reasoning. One lost run blocks tasks, cancels attempts, changes queues and wakes workers in one cascade, so those would need a protocol between them |
| One `Execution` for tasks, workers and attempts, and policies that own their state and borrow it | Chosen. A signature now says what a function can change |

The fields of `Stage`, `LocalityGroup` and `Worker` are still visible to the whole crate, and stages still form a chain.

**Behaviour is unchanged.** The simulator hashes every message and its time. The hashes, or the violations, were the same
before and after for 3,000 seeds, a third of them with crashing tasks. The model of the night gave the same figures.

Older entries in this journal use the former names:

| Was | Is |
|---|---|
| crew, seat, place, line | `LocalityGroup`, `MemberQueue`, `Membership`, `QueueKind` |
| guest, errand | remote worker, `PinnedTask` |
| mishap, complaint | `TaskFailure`, `WorkerFailure` |
| bench, pardon, rest | exclude, end the exclusion, back off |
| backup | speculative attempt |
| pair, pool | connection, open batch |
| `Wish`, `Who` | `SchedulerAction`, `WorkerIdx` |
