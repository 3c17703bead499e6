# Restarting from a disk that may be old

**Problem.** An old copy of a disk passes every checksum. Its worker may have acknowledged entries and
cast votes that it no longer knows of. Three workers show the harm: A and B commit an entry that C has
not seen, A is cut off, B comes back old, and B and C elect a leader without the entry. The test
`an_old_disk_that_is_trusted_does` loses a commit in just this way.

## Options, weighed on paper

- *A fresh id at every restart.* Safe, but after a power cut nobody is left to admit anyone.
- *Vote once caught up from a leader.* Not enough: the old disk has forgotten the term too, so it can
  catch up from a deposed leader and then help it to commit.
- *Every worker asks every other.* A million messages after a power cut on a thousand.
- *One worker surveys for all who ask it.* Chosen. After a power cut, 200 workers commit again in 0.9 s
  of virtual time with 19 messages each; 3 take 0.18 s.

A survey misses a majority that is still forming. The worker's old acknowledgement may sit in a leader
that the survey did not reach, and be made up to a majority afterwards. The exact cure is for every
message to carry every worker's restart count, which is a thousand numbers. Instead, promises expire:
a leader resigns if an entry is not committed in 8 s, a candidate gives up 8 s after it asked for votes, and a restarted
worker waits those 8 s before it accepts a survey that not everyone answered.

Until then it follows the log and acknowledges only what is already committed, so it catches up without
counting for anything. It also tells the leader to forget what it had acknowledged before. That is why
it can keep its id, where plain `raft-rs` panics.

## Can three workers do better?

Three stall when one restarts while another is down, though a majority is alive. This was looked at again, on paper. From
B and C alone, "A is dead and B's disk is current" looks the same as the example above, so any rule that goes on in the
first case loses a commit in the second. Two ways round it cover only some restarts, and were not built:

- *B was back within the leader's lease,* so it cannot have voted meanwhile. That holds for 2 s, and only if C leads.
- *B told C where its log ended before it stopped.* That helps a planned restart, which nobody should make while another
  of three is down, and not a crash.

[A third way](restart-marker.md) was later built for restarts of only the process. After a reboot the stall stays, and is made plain instead. A restarted worker tells clients that it may not vote, and their error
names it and both cures.

## The limits, exactly

A restarted worker votes once a survey has been answered by:

- **every member**, at once. An address that now holds an empty disk has answered; or
- **half the voters, rounded up, and one more**, itself included, 8 s after its start.

| Voters | 1 | 2 | 3 | 4 | 5 | 8 | 15 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| Majority | 1 | 2 | 2 | 3 | 3 | 5 | 8 | 501 |
| Needed for a restarted worker to vote | 1 | 2 | 3 | 3 | 4 | 5 | 9 | 501 |

- **One old disk is always survived**, and one more for each answer beyond those needed. A disk is old
  until its worker has caught up. Empty disks are not counted, since they come back under new ids, but
  the old ids are dead voters until they are replaced, so they must be a minority.
- **"A majority is alive" counts a restarted worker only once it may vote.** With an odd number of voters
  and only a bare majority up, one more restart stops the cluster until some dead address answers, with
  its disk or with an empty one. No rule could do better: this is the example above, seen from B.
  `--trust-disk` is the operator's word that the disk is current, and skips the survey.
- If all answer and an empty disk is among them, nothing more will ever be learnt, so the cluster goes on.
  That brings three workers back from a power cut that took one disk. Should another of the three also
  be old, an entry that only those two held is gone.
- One worker cannot tell that its own disk is old. A copy made while it was the only member [needs `--peers` to tell](bugs/copy-of-a-sole-member-led-alone.md).
  Two workers survive restarts and one old disk, but not the loss of a disk.
- Clocks must run at about the same rate, and a paused process must see the time that passed. This
  matters only to a vote or an entry that is in flight when a disk goes back in time.
- A worker may restart at another address. If a majority does, their `--peers` must [name some of the new addresses](bugs/all-workers-moved.md).

## Later: an empty folder is no answer

The limits above took an empty disk at a member's address as proof that nothing more would ever be learnt. That guess was
wrong: the volume may only be unmounted, and our own error advised starting an empty worker beside an intact disk.
Three more guesses failed in the same way, by reading an absence as a fact: [silent peers at `cluster init`](bugs/init-beside-silent-members.md),
[silence around a sole member](bugs/backup-of-a-sole-member-led-after-a-wait.md), and [a log that shows no damage](bugs/cut-log-trusted-at-the-next-start.md).
The rule is now that only an answer, a record in the folder or an operator's word counts. For an empty disk that word is
[`--replace-lost-disk`](bugs/empty-folder-vouched-for-an-old-disk.md), whose note has the other options.

## The exact rules

The manual of 0.4.0 leaves out these details.

If another user can write to the restart marker's folder, the worker warns, and every restart counts as a reboot. `--trust-disk` is ignored for a log
that was damaged and has not caught up since. Without `--replace-lost-disk`, an empty worker does not end a wait, because its volume may only be
unmounted. `cluster up` needs that option only if another worker's folder is damaged or may be a copy. The original of a trusted copy must be deleted
because a member that is down for as long as the copy runs cannot know that the original is old.
