# A restart while only a bare majority is up

**The problem.** With two of three workers up, or three of five, restarting one stopped the cluster. The restarted worker could
not show that its disk was not [an old copy](old-disks.md), and a recovery quorum is one worker more than a bare majority. So a
majority was alive and no job ended, which broke a promise. In a trial in the simulator, 1,665 of 3,200 runs with such restarts failed.

After a reboot that stall cannot be avoided. "The others died long ago" looks the same as "they and I committed a save, and then my
disk was rolled back". A restart of only the process is different, because the machine's memory survives it.

This entry was written after the change (`3e885dd`), from its code and tests and the notes of the trial.

## Options

| Option | Finding |
|---|---|
| Trust the log if the kernel's boot id is unchanged | Unsafe, since a folder can be replaced while the machine runs. The simulator catches it in seed 0 |
| Ask the peers where this worker's log ended | Unsafe, since the peers that knew may be the dead ones. Only reasoned about |
| Keep a digest of the log in tmpfs, outside the data folder | In the trial, the 1,665 failures became none, and 9,000 more runs broke no promise. That trial let the digest expire after 60 s, and simulated its writes as atomic. It left one hole, below |
| Send a crash vector with every vote and acknowledgement, as Michael et al. do (DISC 2017) | It would close the hole, at a cost of up to a thousand numbers in each message. Not built |
| **A marker in tmpfs, and crash vectors that travel only with recovery queries** | Chosen |

## The design

**The restart marker** holds the ids of two writes to the log. The *pending* id is set before a write, and the *durable* id after
it but before it is reported. A log that ends with either is the last one that this machine wrote. A kill can tear only one of the
two. A missing marker is always safe, and only leads back to the recovery quorum.

**The hole** is a folder that is copied and run on another machine, after which the original is started again. The original's marker
matches its log, and yet the copy has voted since. So a start without a matching marker begins a new *recovery epoch* (the paper's
incarnation), and records it on a recovery quorum before it votes. A start with one only *claims* to continue its epoch. It votes
once a plain majority knows of no later epoch, since every majority has a member that recorded the copy's.

A claim also lapses when the membership changes, because a majority of the new members need not include anyone who recorded the epoch.

The vectors need not travel with votes, because we assume that two processes with one id never run at the same time.

**A second stall** was fixed with it. A recovered worker votes for no log shorter than the longest that it was told of. If that log
had an uncommitted entry, and its holders then died, nobody could be elected. After 8 s without a leader, the worker now falls back to
the least that a recovery quorum allows.

## Results

These are virtual times from a restart to the next commit, with the other workers dead:

| Workers up | One restarts | All restart |
|---|---|---|
| 2 of 3 | 2.3 s | 2.3 s |
| 3 of 5 | 0.9 to 2.5 s | 2.3 s |
| 5 of 9 | 0.7 to 2.1 s | 2.4 s |
| 51 of 101 | 1.0 to 3.4 s | 3.0 s |

In the simulator, 1,000 seeds that restart the processes of a bare majority all keep every promise. In 1,500 seeds that roll a folder
back in place, 1,606 disks had forgotten something and 128 markers were torn. In 1,500 that run a copy elsewhere, the figures were
1,296 and 130. No such disk was ever taken for current.

Each safeguard is needed. With one left out, the simulator soon finds an old disk that may vote:

| Left out | First failing seed |
|---|---|
| Comparing the log with the marker (only the boot id is checked) | 0 |
| Updating the durable id after each write | 45 |
| Rejecting a claim when a later epoch is known | 0 |
| Rejecting a claim when the membership has changed | 18 |

To repeat these:

```sh
cargo xtask test --test log --test seeds -- bare_majority_survives rolled_back each_safeguard --nocapture
```

## Wrong guesses

- **That no rule could do better than the stall.** [The earlier entry](old-disks.md) says so. It is true of what the disks and the
  peers know, and overlooked the machine's own memory.
- **That the marker was enough.** It says what this machine last wrote, and nothing about what a copy did elsewhere.

## Limits

- A reboot in a bare majority still waits for another worker, or for `--trust-disk`. So does a container whose `--runtime-dir` does not outlive it.
- A virtual machine that is restored together with its memory brings back a marker that matches its old disk. Nothing detects that.
