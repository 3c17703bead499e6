# A bare majority stops after one machine reboots

Bug 137 of the audit of `bdc434ae`. It is open, and will stay so.

**How it showed.** One worker of three was lost, and the machine of another rebooted. Two of three were alive, but clients exited with 4, and the job
stayed open until a third worker appeared.

**Cause.** A worker without a restart marker cannot tell that its disk is not an old copy, so it does not vote until a majority plus one has answered.
See [old disks](../old-disks.md).

**Fix.** None is possible. Call the workers A, B and C, and compare two histories.

1. A is dead. B has rebooted with its own disk. C has stayed up.
2. C was cut off for a while, and A and B confirmed a save without it, as a majority must. Then B's disk was rolled back to before that save, B
   rebooted, and A fell silent.

B's disk and C's memory are the same in both, because a snapshot of a block device restores everything on it. So B and C must act the same in both.
If they go on, they lose a confirmed save in the second history. Saved data comes first, so they wait in the first too. An operator who knows that the
disk is current can say so with `--trust-disk`.

**Test.** `a_bare_majority_survives_a_reboot` in `tools/reproductions/known.py`, which is expected to fail. If it ever holds, an old disk can vote.

**Cost.** Availability, as above.
