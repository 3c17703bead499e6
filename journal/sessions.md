# How the leader and its workers talk

**The problem.** Messages are lost, late and repeated, workers restart faster than they are missed, and a paused worker
wakes up believing that nothing has happened. Yet a finished task must be reported at once, or a small job pays a
heartbeat for each of its stages.

| Option | For | Against |
|---|---|---|
| Each heartbeat carries the worker's whole state, and the leader replies with the whole wanted state | Heals itself | A worker holds hundreds of sealed runs, so at 1,000 workers the leader reads them all twice a second |
| A request, an acknowledgement and a retry for each kind of message | Familiar | Every pair of kinds has its own race: a cancel that overtakes its task, a drop that overtakes its seal |
| **One numbered channel each way, inside a session** | One place deals with the network's faults | A lost message holds up those behind it for 400 ms |

Only the third was built. The leader opens a session when it first hears from a worker, when the worker's boot number
changes, and when it returns from the dead. Opening voids everything: the worker calls off its attempts and says what it
has sealed. So an election, a restart and a return from a pause are one code path, which runs at every start.

Running attempts are called off even when a new leader could have used them. The new leader does not know of them and
would start duplicates, and after an election of two seconds, those still running are mostly waiting on the dead.

## Who is dead

A worker is dead after 3 s in which it has sent nothing, or *acknowledged* nothing. The second catches a worker that
can speak but not hear. Silence is measured on a clock that counts at most half a second between two events, so a
leader that was itself paused blames nobody.

A new leader has no record of who was silent. Giving everyone the full 3 s would add that to the election. It instead
gathers for 300 ms and a millisecond a member, starts work with whoever has reported, and declares the rest dead 700 ms
later. Being hasty is cheap here, since sealed work from an earlier term is still taken when its worker turns up. On
virtual time, 80 runs at 3 to 15 workers took 1.8–2.7 s from the crash to a new leader, and 1.0–1.1 s more until the
deaths were known. The first version allowed 1.5 s there, for no better reason than that it was half of 3.

## What it costs at 1,000 workers

The real control code on virtual time, with a 1 ms network and tasks that only take time. The processor time is real,
taken around the leader's calls on a busy machine. It leaves out sockets, encoding of frames, and the disk.

| | Virtual time | Leader's processor | Messages sent | Bytes sent |
|---|---|---|---|---|
| Idle | 10 s | 55 ms | 19,980 (all of them Raft's heartbeats) | 0.6 MB |
| A job of one split | 15 ms | 21 ms | 3,998 | 11.2 MB, then 0.35 MB |
| 32,000 splits of 1 s, one merge level, 4,096 ranges | 46.0 s | 1.2 s | 141,851 | 100 MB |
| The same, with the leader and 9 others lost after 30 s | 50.7 s | 0.6 s (the second leader) | 61,518 | 93 MB |

The loss cost 178 tasks. The longest single step of a leader was 33 ms.

The small job's 11 MB was a surprise: its report listed all 1,000 workers with nothing but zeros, and the log sent
that to each of them. Reports on a large cluster now leave out workers that moved no data. Most of the large job's
bytes should be the same effect with its last entry, which lists 4,096 files: **a result's file count is paid for once
per worker**, on the leader's one link.

## On real processes

At `682b2cc`: 15 workers, 16 million rows, a machine with a load average near 190, one run each, every answer exact.
A loss costs about the 3 s that it takes to declare, and losing the leader with six others costs little more.
[Suspicion](suspicion.md) later cut the first of those.

| Lost | Clean | With the loss |
|---|---|---|
| One, at 0.3, 0.6 and 0.9 of the job | 2.4, 2.2, 2.0 s | 4.9, 5.4, 5.4 s |
| The leader and six others at 0.6, three choices of them | 2.3, 2.1, 2.4 s | 5.6, 5.3, 6.4 s |

A job of three rows on five workers took 6–20 ms from its acceptance to the proposal of its end, over six runs.
