# One ledger of disk space

**Problem.** Five parts of the leader each had a view of free disk: uploads, the jobs' saves, repair, rebalancing and the check of a drain. Only repair counted a shared disk once, it did not know of slow workers, and only it knew of the copies
that were on their way. [The first fix of repair](room-for-repair.md) left seven bugs open (2490, 2491, 2494, 2496 and 3001 to 3003), and [66 machines](a-third-goes-away.md) still filled disks and held from 2.6 to 4.8 GiB of a table.

## The model

- **An account for each disk,** derived again twice a second from the heartbeats and the catalog. Nothing is booked and released, so no reservation can leak and a new leader inherits nothing.
- **A rating of each worker** for a file: ample, tight, slow, scant, unreliable, full or excluded, and whether it is crowded. One function turns ratings into holders.
- **A share of all tables for each worker,** equal as far as the disks allow. Rebalancing fills those far below it, and relieves tight disks.

A ledger of reservations, which every writer books before it writes, was the first plan. But a task does not know the size of its files, and workers of 0.4.0 would not book. The worker's own check of each write stays the last word.

## Undoing a repair

| Option | Outcome |
|---|---|
| The leader remembers whom each copy replaces, and moves it back | What there was. A new leader forgets (3002), and the returning holder reads every replica back |
| Log whom each copy replaces | Not built. It changes the snapshot for something that the list of holders can say already |
| **The absent holder stays listed, as a fourth** | Chosen. Holders are listed newest first, so any leader drops the first of a file that has one too many |

[The earlier entry](room-for-repair.md) rejected this, because the removal of a dead member relies on moves that name whom they replace. That was wrong: the move that takes a given-up holder off a full list names it too, and starts the same verification.

Dropping a live holder needs no target to read anything, since that holder keeps its replica until the others have verified theirs. So the leader proposes the move and its end together.

A list has room for four. A file with two absent holders gets its urgent copy as the fourth, and a third present replica only in the place of one of them. That is not done while room is rationed. Otherwise the displaced worker is filled up to its share
on its return. Never displacing was considered, but two deaths would then leave a file at two replicas for five minutes.

## What stand-ins leave

They already left a running job the space that it was admitted with. That did not cover a fault just before a job, or the next night during the same fault. So they now also leave the most that runs have taken in the last 5 to 10 minutes.
It counts runs and not results, or a large load would hold up every repair after it. An hour was the first choice, but a nightly job is further apart than any such time, and the ration covers it.

## Balance

Equal free space was the first idea for placing a save. It skews tables on disks of different sizes for no reason, and the figures lag. The least loaded copyset was the second, but then a new, empty worker would get three times its share of every new table.
So only an excess counts: a worker is *crowded* by one step for each 32nd and a file that it holds above the mean, counting what this job has placed. A writer takes the least crowded of its copysets, and keeps no replica if it is full or two steps over.
That one flag in a task fixed 2491 and 2494 with no change to dispatch.

Rebalancing judged each table alone, and skipped small ones. It now judges all together, and takes files in the order of their random ids. A table that was saved while a worker was away is no longer spread to it, unless that worker is below 60% in all.

## Measured

Eighteen workers on one busy machine, of which six had a higher priority, saved 720 files. Six were then paused for 12 s, with ample room and no job. The builds alternated. The new one still had the first margin of crowding, which is described below.

| | Before, three runs | After, three runs |
|---|---|---|
| Replicas on the fullest worker, where the mean is 120 | 155, 188, 183 | 137, 137, 138 |
| Different sets of holders | 24, 24, 25 | 24, 24, 26 |
| The save, in seconds | 2.7, 3.2, 11.2 | 2.5, 3.5, 9.3 |
| Copies during the pause | 730, 728, 741 | 724, 742, 733 |
| Replicas read or copied by a move after it | 730, 746, 741 | 208, 203, 213 |
| Seconds until the surplus was gone | 4.9, 6.0, 4.3 | 3.4, 5.7, 8.6 |
| Files that ended on other holders | 0, 18, 0 | 76, 104, 109 |

The last row is the cost of displacing. In the model of `scenarios/ledger.rs`, with disks half full and a job that needs the rest, a third's absence copies only the files that have one replica left, once each.

## Wrong guesses

- **Avoiding slow targets did not fix 2496.** Nine files still waited. Their targets were healthy, but each fetched one file at a time, and was busy with one whose only *source* was the slow disk. The leader then took all four for stalled.
  An urgent fetch from another source now overtakes after a second, and a slow source counts against no target.
- **A tight disk stopped shedding at 75 files, where its share was 62.** Targets had to stay within their shares, which rounding put a fraction of a file too low. They now need only be below them.

- **One margin of an eighth and two files was too wide.** On [66 machines](a-third-goes-away.md) the fullest disk had 1.18 of the mean, which is exactly that margin, and no better than before. Choosing among copysets is free, so it now starts at a 32nd. In the unit test the fullest worker has 1.06.
- **No tight disk was ever relieved there,** and could not have been. A disk had to be tight for 10 s with no job open, and an insert came every second. Jobs that take under a 64th of a worker's room no longer count.
- **Urgent copies ignored all promises,** so that throttled copies could not hold them up. On disks four fifths full, 796 then failed. Now only one in each pass may go beyond a disk's promises, a fetch checks for room before it starts, and a retry prefers the disks with room.
- **Two more came from a tester:** [3300](bugs/3300-stand-ins-stayed-on-few-domains.md), and 3301, in which a job waited for the space of a dropped table that it pinned itself.
  That tester also saw that [the rule for deleting counted workers and not domains](bugs/surplus-deleted-beside-holders-of-one-domain.md), and that a rebalancing move to a full disk was never called off.

## What it costs

- A file keeps two replicas for up to five minutes if the third would take the room of a recent job.
- A given-up member is removed only after the files that it shared have been verified, which used to happen during the wait.
- A crowded writer sends one more replica over the network. In the unit test, where a tenth of the workers write four times as much, that is 6% of the files.
- Repair begins beside an interrupted job after 10 s, and takes up to a tenth of each target's time.

## Not done

A result that does not fit still fills the disks before its job fails ([846](bugs/result-larger-than-the-disks.md)). An urgent copy may take the room of a running job, by design. After a rollback to 0.4.0, stand-ins stay as fourth replicas. The ten minutes of an unread result start again under each leader.
