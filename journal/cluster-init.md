# Founding a cluster

**Problem.** Workers founded a cluster as soon as all their `--peers` had empty folders. Three workers that restarted without their volumes made a new cluster, and confirmed an insert into a new
table of the old name. [Four patches](bugs/second-cluster.md) had narrowed this: a wait of 5 s, calls to retired founders, a mark in drained folders, and `--cluster-id`. None could end it, because on that
day the workers see exactly what they saw on their first. That entry concluded that no fix exists. It had only weighed a flag, which stays in a unit file.

| Option | Verdict |
|---|---|
| A flag on `node` | It is still there at the next start |
| The client chooses the cluster's id, and writes it to each worker | A killed client leaves some workers bound to a cluster that does not exist, and two clients can each bind some |
| Every founder votes from the first entry | A power cut just after the first founder's write leaves one vote of three, for ever |
| **The client asks one worker, which collects the others' pledges and then writes its log** | Chosen. That one write is the commit point, and the client keeps no state |

The handshake between the workers is the old one. Two things were added to it.

- **Pledges.** Each worker used to have one list, and so one founder. Now two clients can give different lists. A worker answers one founder for 15 s, and an attempt ends after 10 s.
  Two attempts that each hold a worker that the other needs both fail, and say so.
- **The client asks the workers' `--peers` too.** Otherwise `init --cluster A` beside `init --cluster B` founds two clusters of one, neither of which [can grow](three-members.md).
  Refusing a short list was rejected, because `TIDEWATER_CLUSTER` usually has only a few addresses.

A local cluster's folder has the file `tidewater-unfounded` until one of its workers has joined. Removing it before the founding would strand a folder whose first `cluster up` was killed.
Removing it only in `cluster up` would leave it beside a cluster that is in use. So every command that opens the folder removes it once it is out of date.

**Wrong guess.** The first client refused as soon as a worker said that a cluster was calling it. But a second client can found that cluster between two of the first one's questions. It now asks everyone again before it refuses.

The audit's test of a skipped fsync relied on the bug: its power cut emptied every folder, and the new cluster then said that the tables were gone. That test now runs `cluster init` itself.

**Gain and cost.** A new cluster of `tidewater node` processes no longer waits for 5 s. Installation has one more step. A retired founder whose `--peers` were all retired too used to be called back in, and now waits until it is given a member's address.
Someone who runs `cluster init` on emptied workers, while no member answers or calls, still gets a new cluster, since that is what the command is for.

**Tests.** `founding.rs` in `crates/control/consensus/tests/log/` and in `crates/programs/cli/tests/commands/`.
