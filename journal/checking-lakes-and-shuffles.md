# The history checker on lakes and shuffles

**Problem.** The checker had no VACUUM, RESTORE, attached catalog or overwrite of the Spark dialect, where most losses of 0.4.0 were. It could use a spill store and a compact shuffle, but did not show that it had.

| Option | Outcome |
|---|---|
| Add these statements to the background clients | Rejected. It would change the workload of every existing episode |
| Add RESTORE to the model of accounts | Rejected. The state would be the table's whole history |
| **Three episodes of their own, with a brief form after the short run's** | Chosen |

**The model.** A table has three days with one tag each. A client asks for the current version's number and reads that version, which counts as a read at the time of asking. A RESTORE then sets the state to what
was read, so the model needs no history. There are no appends and no empty days, since an overwrite may overlook a concurrent append.

Half of the lake tables keep no old version, so that VACUUM deletes files at once. A statement may fail there if a VACUUM overlaps it, or came after its version. In the other half that excuses nothing.
The two shuffles record the plan's own words and the workers' count of writes, so that an episode which did not use its shuffle fails.

**Evidence.**

| Run | Result |
|---|---|
| 19 errors planted in a recorded short run | All found. Eight of them only change a recorded comparison or list, so they test the judging and not the recording |
| `lakes` with three clients for each table, seed 2 | No violation |
| The same on 0.4.0 | Its VACUUM deleted the other program's file in all four tables, and killed overwrites left their folders. Both are bugs that were fixed since |
| `compact-shuffle` and `spill-store`, four jobs each, seed 3 | No violation in those episodes. The background clients met [two cases that the checker lacked](replaced-tests.md#the-history-checkers-refused-retries) |

**Cost.** The short run takes 45 to 85 s longer on six shared cores of a machine whose load was over 90.

**Not covered.** Lake tables in S3, other engines' writes, tags and branches, and DROP. A fault comes when a poll finds the job running, so a very quick job may end without it.
