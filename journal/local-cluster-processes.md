# Knowing which processes are a local cluster's

**The problem.** `cluster down` kills processes, `cluster up` restarts the missing ones, and `run` must leave none
behind. They have to work when a worker is frozen, when its data folder has been deleted under it, after a reboot,
and when the command that started the workers was itself killed. These were chosen by reasoning about those
cases, not by measurement.

## Who is running

| Option | What goes wrong |
|---|---|
| A pid file | After a crash or a reboot the pid may be another program's, and `down` would kill it |
| A pid file with the process's start time | Sound, but `up` writes it after the spawn, so a killed `up` leaves a worker that nothing knows |
| Ask the worker over its port | A frozen worker does not answer, and it is the one that most needs killing |
| The lock in the data folder | It goes when the folder is deleted, which is how a lost disk is simulated |
| **A POSIX lock that the worker holds on a file outside its data folder** | Chosen |

With `F_GETLK` the kernel names the holder, so there is no record to go stale. To signal it we open a pidfd, and
then check that the same pid still holds the lock. Polling the pidfd waits for the death with no sleep.

`down` sends SIGKILL. A frozen process acts on nothing gentler, and a worker has to survive a power cut anyway.

`up` leaves a frozen worker alone while its folder exists, since somebody paused it on purpose. Frozen and
without its folder, it stands for a dead machine, and is replaced.

## Addresses

A worker has to come back at its old address. A port that the kernel chose on 127.0.0.1 can be taken by any
outgoing connection while the worker is down, or by another cluster. So each cluster draws its own address in
127.0.0.0/8, and uses ports from 20,001 on, below the kernel's range.

On a busy machine with 32 cores, `cluster up` took 0.13 s for 8 workers and 2.1 s for 1,000 (1.5 s to restart them),
and `cluster down` took 0.17 s for 1,000.

## A temporary cluster whose client is killed

`PR_SET_PDEATHSIG` makes the kernel kill the workers, but removes no files, and the folder may hold gigabytes of
runs. Removing stale folders at the next `run` would leave them until then, perhaps for ever. So a sweeper process
holds the reading end of a pipe from the client, and removes the folder when the pipe ends. A normal exit goes the
same way and waits for the sweeper, so that path is the one that every run exercises.

## The exact rules

The manual of 0.4.0 leaves out these details.

A copy of a local cluster's folder has the same addresses, so `cluster up` refuses one of the two while the other runs.
