# Stalls that stay

**Problem.** Six bugs stop a cluster or remove a member early, and each had a suggested fix. Their reasons were checked again by reading, beside the code of 0.4.1. Only the last was built.

| Bug | Suggested | Why it stays |
|---|---|---|
| [137](bugs/bare-majority-reboot.md), a bare majority after a reboot | A witness in S3 | The two histories are still the same to the survivors. A witness tells them apart only if every commit is written there first, which makes it a fourth voter, and a new feature |
| [1152](bugs/power-cut-during-init.md), a power cut during `cluster init` | A repeated `init` founds a cluster with a new id | That is safe, but it is what emptying the founder's folder does now. It needs an operator either way, and no table exists yet |
| [1554](bugs/three-faults-of-the-surroundings.md), a founder that is removed early | A replacement says that it is one | That is a new option, and every existing replacement would wait five minutes without it. The member that is removed is dead, and no file needs it |
| [106](bugs/hung-disk-ignored-sigterm.md), a stuck FUSE server | A child process for disk calls | The kernel would hold that child in place of the worker, with its memory and its open files, and every byte would be copied once more |
| [108](bugs/slow-fsyncs-leave-no-leader.md), fsyncs of 8 s | Voters repeat their answers to a fresh nonce | It would be safe, and was not built. Votes and acknowledgements both need new messages. It would also elect a leader and gain nothing else: a worker whose write takes 8 s sends no heartbeats and drops its runs, and a leader with one steps down. Those limits are what finds a hung disk, so they would have to depend on the others' disks |
| [2418](bugs/2418-the-simulator-emptied-half-of-the-voters.md), a joining worker | A vote at once | It was built, caused another stop, and was undone |

**What is left of [144](bugs/leader-behind-a-bad-link.md).** A worker whose own link delays it for 3 s, while most others are punctual, cannot be told from a dead one within the promised 5 s. Nothing new was measured on links of 1 Mbit/s or with heavy loss,
and downloads from S3 still have no window.
