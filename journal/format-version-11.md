# Format version 11

The audit of `bdc434ae` found several bugs whose fixes seemed to need a change to the log or to a message. They were designed together, so that release 0.2.1
has one new version. The page on upgrading in release 0.2.1 says what each does before `cluster finalize`.

## What changed

| Where | What | Is used | For |
|---|---|---|---|
| Requests, plans and the log | `SaveMode::ReplaceUnchanged`, with the version and the number of files that were read | In requests to a leader of this release, and in the log after finalization | [Compaction](bugs/replacing-a-table-erased-inserts.md) |
| Snapshots | `OpenJob::replaced_input`, which only the leader reads | Always. A snapshot of version 10 drops it | The same, for a client or a log that has no such mode |
| Jobs in a log of version 10 | A gap and the replaced version after the versions that a job reads, and a physical plan of version 11 | Until finalization | The same, across snapshots and leaders of 0.2.0 |
| The effect of `End` and `Publish` | They fail if the table would be too long to open | After finalization | [Long tables](bugs/table-too-long-to-open.md) |
| The effect of `Publish` | An unnamed upload may use the room that results have beyond the budget | After finalization | [A full catalog](bugs/full-catalog.md) |
| The log and snapshots | `RecordStarts`, and `OpenJob::max_age` | After finalization | [Old jobs](bugs/old-job-failed-at-a-new-leader.md) |
| Requests and replies | `Fingerprint` | With a leader of this release | `job wait --output` |
| Requests, the log and snapshots | `RequestFingerprint::details` | After finalization. The log of version 10 drops it | [Rollups](bugs/retry-of-an-incremental-rollup-refused.md), [inserts](bugs/request-id-ignored-inserts.md), and the columns of [lists](bugs/reused-id-with-other-declared-types.md) and [lake tables](bugs/reused-id-after-a-schema-change.md) |
| Frames without TLS | A CRC-32 after the length | Between programs of this release | [Corrupted messages](bugs/messages-without-checksums.md) |
| Heartbeats | `source_hash` | Between workers of this release | [Builds](bugs/builds-of-one-release-mixed.md) |
| The effect of a membership change | One that only updates details keeps the membership's version | After finalization | [Restart markers](bugs/new-details-voided-restart-markers.md) |
| Physical plans | The function `fails` | After finalization. Until then, the client replaces it by false | [Guards](bugs/guards-kept-a-dimension-large.md) |
| Commands to workers | `Silent` | After finalization | [Deaths](bugs/silence-forgotten-with-the-leader.md) |
| Commands to workers, and their events | `CheckLinks` and `SilentPeers` | After finalization | [Broken links](bugs/many-broken-links.md) |
| Events of workers | `LostReplicas` | After finalization | [Drains](bugs/drain-during-a-read-error.md) |
| Events of workers | `SurplusSettled` | After finalization | [Surplus replicas in a drain](bugs/drained-folder-keeps-replicas.md) |

Some existing entries have a new effect. All depend on the cluster version at the entry's position in the log, which is the same on every worker, and no
build of version 10 applies an entry beyond the finalization.

The digests in `_STARTED` and in Delta commits are computed in the oldest version that can hold a fingerprint, which leaves out its details. For a request that
reads cluster tables, the first of the two is now [the second with a mark](bugs/request-id-ignored-inserts.md).

## What needed no format

A fix without a format also protects a cluster that has not been finalized, so that was preferred.

- **[An old disk among replaced workers](bugs/old-disk-among-replaced-workers.md).** A new answer with the responder's membership version was considered. But the query already
  has the coordinator's commit index, so the responder can make the comparison itself.
- **[A copy of a sole member](bugs/copy-of-a-sole-member-led-alone.md).** The log could keep the addresses of removed members. It already has their number, which does nearly as well,
  and a cluster that shrank under 0.2.0 would have had no addresses.
- **A lower limit on the catalog, or on held replicas.** The leader can refuse a save before it proposes it, and the limit that the catalog applies stays as it is.
- **A reader whose replicas have moved.** A file's id never changes, so the reader can take its holders from the table's current list, or ask the other members for it.
- **Digests of input files, and the columns that `*` stands for.** Each is an entry of `ReadOptions::column_mapping` whose name starts with a NUL. A worker of 0.2.0 ignores both,
  and so makes neither check.
- **[The paths that a job has read](bugs/job-wait-erased-commits.md).** Their digests follow the bytes of the result's schema, which 0.2.0 stores and ignores.
- **[Calling retired founders](bugs/second-cluster.md).** The call is a `Removed` for id 0, which every worker that has a log ignores.
