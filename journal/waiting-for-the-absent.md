# Waiting for absent members, in place of redoing their work

**The problem.** With three replicas, some files have all their holders in any third of the machines. A job that [loses a third for 25 s](faults-on-66-machines.md) therefore cannot end before they
are back. But it behaved as after a death: the other two thirds mapped the lost splits again and took over the lost parts. That put 1.5 times the usual runs on their disks, which filled. Full disks
excluded their workers, so more disks filled, and the job threw all its runs away and went on in passes. Meanwhile 1,200 attempts failed in a loop for the files without a holder.

## The options

| Option | Judgement |
|---|---|
| Redo the work as before, but never beyond the room, and start no pass | Not built. The survivors' disks would be full of duplicates just when the others return and every owner needs room for its merges |
| Start nothing at all | Simple, and it meets the target. But three machines that hide one file for a minute would idle 800 |
| Hold back only the tasks of the absent | Nine paths of the dispatcher can reach such a task, and each would need the test |
| **Each worker takes only what is in its own queues** | Chosen for missing input. It is one path, the disks fill as on a clean night, and a long map goes on |
| **Start nothing** | Chosen for missing room, or once a disk has filled during a wait |

A job waits for input while a needed split has only holders that are silent or have been gone for under 90 s. It waits for room while at least a tenth is away, it does not fit without that, and it
would fit with it. That wait is limited to 45 s plus the job's age, and to half of the time that it has left, since passes cost about as much as the job so far. While it waits it deletes no run, begins no pass, splits no task, races no
straggler, preempts no reader and relieves no owner.

**One split is tried all the same,** because [the holders may be cut off only from the leader](bugs/leader-cut-off-from-the-holders.md). If it succeeds, the job does not wait. Waiting only after such a
failure was the first idea. It comes too late: those splits are handed out last, after all the recomputation.

## What the first build got wrong

It ran on 18 local workers with links of 2 MB/s, where a clean night takes 17 to 25 s. The machine was overloaded, so the bytes tell more than the seconds.

| Symptom | Cause | Change |
|---|---|---|
| The distinct stage received 195 MB, against 7 | The absent owners' merges had been left to all, and ran on whoever asked first after the return | They go back to their owners. A merge waits for a lost source, and does not end without it. Owners that are waited for keep their share when parts are sized, also under a new leader |
| 29 speculative attempts | The trial split hung on its silent holders, and was raced | No speculation during a wait |
| Still 211 MB in one night | After any loss, a job splits its last tasks for idle slots, which sends their rows twice more | A job whose members have all returned with their runs counts as undisturbed. This was not timed by itself |
| A job waited 45 s for a replaced table that it was reading itself (bug 3301) | The space of dropped tables counted like that of absent members | It is awaited for 5 to 20 s |
| A one-row insert waited for 63 s | The waiting job's estimate exceeded what was left of the disks, and the queue admits by estimates | Jobs that together fit in a 64th of the free disk start anyway |
| Jobs halted 193 times in 900 simulations with a permanent loss, of which only 31 made any pass | Runs that could be deleted counted as needed, which explained ten. The rest is probably the space that other jobs had reserved | A job waits only if it would not fit the present disks by itself. The halts were not counted again |

The guess that the parts had been sized without the absent owners was wrong for the night with 211 MB. They had been sized before anyone was suspected.

## Measurements

| 18 local workers, a third away for 25 s | Before | With waiting, and the ledger |
|---|---|---|
| Cut off | 78 s, 232% read again, two passes, 4 excluded | 58 s, 15% |
| Killed and restarted | 64 s, 7 excluded | 54 s, 48%, with the leader among them |
| Stopped with SIGTERM | 77 s, 6 excluded | 55 s, 33%. It had no need to wait |
| Paused | 55 s, 46% | **78 s,** 22%, before the change for undisturbed jobs |

Each is one run, and only the later ones chose victims that hold all the replicas of a file. [On 66 machines](a-third-goes-away.md) a cut night read 3% again in place of 53%, and five attempts failed in
place of 1,214. It took 40.8 s against 38.0, on slower machines, so waiting gains no time while the disks have room for the duplicates. In the scheduler's model, with 48 workers, a night takes the fault's 25 s plus 0.8 to 1.1 clean
nights if the runs return, and up to 1.4 if they do not.

## Blame

- **A full disk** pauses all of its workers for a second, doubling up to 32 s while it stays full. They keep their attempts and serve their runs. At most half of a job's workers are paused, so a job that
  fits nowhere still fails within 40 s. Passes now need a strict majority of full disks. Copies of runs go only to disks with room.
- **A loss** that a tenth of the workers share within 10 s does not count towards an exclusion, unless the worker had been back for under 15 s. A rack that keeps flapping is thus still excluded. Once a tenth of a large
  fleet has been lost one by one, a worker needs a third loss, since two happen by chance.

## The cost

- If the absent return without their runs, the survivors could have redone those during the wait. That loses at most two thirds of the fault's length.
- If they never return and the job fits only with their disks, it waits for 45 to 90 s before its passes.
- `cluster status` no longer shows a worker with a full disk as excluded. The leader's log has each failed attempt.
- A new leader knows only the runs of the workers that it hears from. It maps the others' splits again if they fall into a survivor's queue, which was 31 to 57% of the input.
