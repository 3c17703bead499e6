# One rule for when a member may go

## The problem

Drains, deaths and `cluster remove` each had a test of their own, and each left a request in consensus for somebody to withdraw.
Bugs [809](bugs/drain-during-a-first-save.md), [815](bugs/failed-removal-took-effect-later.md), [818](bugs/two-drains-that-did-not-fit.md) and
[819](bugs/four-replicas-kept-dead-members.md) were disagreements between those tests, or between one of them and repair.

## The options

| Option | Verdict |
|---|---|
| Log a state `Leaving` for all three | Not built. A member that returns must cancel it, which is a second entry and the same race. It would also apply only after finalization |
| Have the catalog refuse a removal when it is applied | Not built. Raft cannot refuse a committed change of the membership |
| **One review that remembers no decision** | Chosen. It needs no new format, so it also holds during an upgrade |

## The design

- `leader/departures.rs` alone asks consensus for a removal. A member goes when it has a reason to, enough voters stay, and no file needs it.
- Who votes, who drains and who holds each file come from the log. Who is down, and who has verified what, come from the workers' present
  sessions. Those cannot be logged, because they are true only of a running process.
- While any request stands, the review runs at every tick and withdraws those that no longer hold.
- One number says how many replicas a file needs: its table's, or the domains that stay if they are fewer. Repair adds and gives up replicas by it.
- A member has left only when no election can need its vote. The status, `cluster remove` and the worker's own exit all wait for that barrier.

## What it costs, and what is left

The review visits every file ten times a second while a removal is pending, which is usually one tick.

A removal that is already in the log cannot be withdrawn. If its member returns in that moment and takes a replica of a save, the file is
listed with one holder fewer until repair has run. The member deletes nothing, and offers the replica when it rejoins. A job that ends
still withdraws the removal of a draining holder by itself, since that cannot wait for a tick.

A drain still waits for a new worker if a death leaves fewer than three others, and for room if another program fills their disks.

## What the simulator showed

New messages change every seed's draws. On the first build with this rule, seed 56 of `many_lasting_broken_links_are_found_together` took 305 s
of the 300 that it allows. Its faults ended at 147 s. The job that checks the healed cluster then began before 39 removed workers had
rejoined, and its grid left 190 merges to ten workers for two minutes. That was not changed, so another draw can reach the limit again.
