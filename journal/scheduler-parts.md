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

## The second pass: layers with no cycles

**The problem.** A review found that the first split had stopped half-way. One import cycle joined 16 files, `Stage` and
`Worker` had 19 and 20 fields that nearly any file could write, and the scheduler's own type had grown back to four `impl`
blocks. The cycle had four causes:

| Cause | Change |
|---|---|
| Ids and constants lived with their main user, so `workers` imported `graph` and `retry`, and both imported `workers` | `ids`, `action` and `backoff` are modules that import nothing of the crate's |
| The queue of tasks that wait for a retry belonged to the retry policy, so `crashes` and `retry` called each other | It is part of `Execution`, beside the other queues |
| `metrics` and the reduce-side merge added methods to `Stage`, which held their state | A stage has a fixed `StageShape` and its own metrics. `reduce_side` is a layer above the graph, and owns its state |
| Batching, recovery and preemption were all methods of `Execution` | They are modules above it, which reach its private state only through its methods |

Fault handling became a `FaultTracker`, whose methods return the failure that ends a job instead of setting it.

**Behaviour is unchanged.** The fault simulation hashes every task that is handed out. That hash, the time of the outcome, and
the whole report or the failure were the same before and after in all 5,093 simulated jobs. A first comparison showed 24
differing lines, because parallel tests had interleaved their output.

**The cost** was about 800 more lines, in accessors, imports and signatures that now name what a function may change. The
fields of `LocalityGroup` are still open to the crate, because dispatch, layout and balancing all work on its queues.

The shuffle was divided in the same way, for about 300 lines. Its service had `impl` blocks in five files and its fetcher had
20 fields. Now a client sends one request, a reader adds an attempt's retries and redirects, and the fetcher is a set of
sources, a queue of requests and a window of transfers.

## Former names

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
