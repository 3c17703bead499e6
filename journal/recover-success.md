# When a recovery has succeeded

**Problem.** Given only the folder of a worker that had missed the last save, `recover` put the old table in `tables/`, called it committed, warned, and exited with 0. A script would load it.

**Decision.** `recover` already knew when its logs might be behind. That is now an error, and every table then goes under `unconfirmed/`, so that nothing in `tables/` is ever in doubt.

That made the old test too blunt. It asked for the logs of all failure domains but one, so two intact logs of four would have failed, although that is just the cluster that needs recovery.
A save is confirmed only once the barrier entry after it is committed, so a majority records the save as committed. The logs are therefore complete if the missing ones are no majority, or if they are all in one of several domains.
The second condition stays for the cluster whose majority was on the lost machine.

**What remains.** A folder that is an old backup cannot be told from a current one.

**Test.** `a_folder_that_may_have_missed_a_save_gives_only_unconfirmed_tables`.
