# One record for each request id

## The problem

Release 0.4.0 kept a request in six places: its job's outcome, its statement, its claim, its revocation, the queue of closed ids and the queue of
exporters. Each had a limit of its own, and each reader took a missing entry for "nothing happened". Testers found the combinations one by one.

| Bug | What was forgotten first | What followed |
|---|---|---|
| 2057 | The exporter | A request was closed while it published |
| 2053 | The statement | An export could not be cancelled |
| 2041, 1901 | Nothing said which table a commit was for, and a forgotten claim left no trace | A retry changed a table that had been made again |
| 2040 | A success without a commit was never read | A retry dropped a later table |

## The design

A record is open, publishing, published or closed. It holds the request's text, the outcomes of its jobs, its attempts, and two values that only the client
understands: what the request first saw of its destination, and the name of the write that was allowed. [`record.rs`](../crates/control/control/src/catalog/requests/record.rs) has the moves.

**One rule serves every kind of destination.** An attempt asks to publish a named write. It may if the record is open, or is publishing that very write.
A folder's name is that of its staged files, so a retry can finish them. A lake table's is its UUID, so any attempt may commit to that table and to no other.
A table that is being created has no UUID, so its name is [that of the first attempt's files](bugs/2721-table-created-twice.md).
A request with nothing to do names its digest, and the record is then its receipt.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Longer queues, or one record | One record | Any two limits can be made to cross |
| Where the first sight is sent | In a step of its own | With the final job, which saves a log entry. But a statement that dies in an earlier job, or waits in a full queue, would have recorded nothing |
| How a publisher confirms | With the report of its statement | A step of its own costs an entry, and proves no more. Only an attempt that merely finds a receipt takes one |
| A copy to another output | It only keeps the id from being closed | Taking the first publisher for the request's own. A rescue copy would then have settled an export that was never written |
| Records that stay publishing | 4,096 at most, and further ones are refused until one is repeated or dismissed | Forgetting the oldest, which is bug 2057 with a larger number |
| Too many first sights | Beyond 1 MiB in all, the oldest is emptied, and proves nothing | Removing it, which would let a late retry record today's state as the first |
| Jobs without a request id | A record that goes with the job's outcome | A place among the request ids, which they would push out |
| A save | It has its job's outcome, and no phase of its own | Calling it published. A failed export of a saved table must still close the id |

## The upgrade

**Wrong guess: the old queues could be deleted.** A command must have the same effect in every build, a folder is replayed from its last snapshot, and 0.4.0
must read every snapshot until the upgrade is finalized. So their rules stay, in two files that nothing new uses. The entry that raises the version empties them for good.

- Each old queue could hold 8,192 ids, so merging them could have pushed out ids before their time. Those without jobs therefore count for nothing until they reach the front.
- An export that may have published, by any sign, becomes publishing or published with an empty name. No attempt can match that, so it is confirmed by its receipt or refused.
- The first version of the migration left a closed id open if its job had no bound form, since it also marked that as a possible export. A scenario caught it.
- A client reads the version just before it asks. If the cluster is finalized in between, the old step is refused, and it asks again in the new way.

## Under the simulator

An independent model tester compared this workload with the one that it replaced, and found it looser in three ways. It accepted a refusal of a request that had never been allowed to publish, and had halved the
chance of a long pause. Both were put back, the pause to its 0.2 of 0.4.0. Still missing are the steps of format 14, which only fixed scenarios now cover. Faults are also half as likely at each of its more numerous steps.

`tools/sim/src/requests.rs` runs overlapping attempts against a model of a folder and of a lake table. Each may pause, fail or be killed before each of nine steps, beside
cancellations, rollbacks that remove the receipt, and every fault of the cluster. The test demands that each of those kills occurs, and that retries finish, take over and refuse writes.
No request may be published twice, or be both published and reported as failed, and every attempt must learn the same first sight. Three planted bugs are caught: publishing without asking,
a failure that closes nothing, and a retry that ignores the answer. The control plane is real and the client is a model, so the reproductions still test the client.

## Cost

A record takes about 100 bytes beside its jobs' outcomes. Changing one scans the list of idle ids, and asking to publish counts the records that are publishing, each over at most 13,312 entries.
