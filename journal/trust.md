# Who is trusted with what

**Roles, not machines.** A certificate for each worker would let one be revoked, but needs an authority's key kept
somewhere, and a step for each of 800 machines and every replacement. So there are three keys, for workers, clients
and the gateway, and the authority's key is thrown away. A role is a name in the certificate. The gateway has a key of its own because it
faces the most people, and must not be able to pass for a worker. The price is that a leak means a new set. Two authorities can be
trusted at once, and a cluster of three was taken through such a change by hand, one restart at a time.

**The hello is inside TLS,** after nine bytes in the clear. Starting with TLS itself would have turned "another version"
and "no credentials" into the same reset. A client gives up at once only if no worker has ever let it in. After that, a request
may have had its effect, and the outcome must stay unknown.

**Paths are judged on the open file.** Checking the text of a path misses links. Resolving it and then opening it
leaves a moment in which a link can be changed. `openat2` with `RESOLVE_BENEATH` refuses absolute links, even from one
allowed folder to another. So a worker opens with `O_PATH`, which has no side effect even on a pipe, asks `/proc` where that
is, and reads through the same handle. Outside the allowed paths, a file that exists and one that does not give the same answer.

**Plans are checked, since panics cannot be caught.** A panic ends a worker, and the job's next attempt would end
another. Unwinding out of a task would leave its locks and its memory in doubt. Planning on the workers would take
59 MB. So the leader checks a plan's files and counts its tasks, and each worker checks the program's positions and types.
Messages are decoded through one wrapper that counts values and watches the stack, in place of a limit on each list
and each recursive type. 30,000 corrupt plans then ended no worker. That is evidence and not proof: DataFusion's
functions get operands that its own planner never saw.

**Seats are taken from the quietest.** A limit that turns newcomers away lets idle callers lock everyone out until they
time out. Every caller already copes with a closed connection, so the one that has been quiet for longest goes.

**Memory for frames.** Peers could make a worker hold 7.7 MiB and clients 4, with nothing set aside. Taking 12 MiB
from the tasks would have cost the main job over a quarter of its memory, for something rare. Now all share one room of 7.7 MiB,
which is named in `MemoryPlan` and comes out of what was the process's slack. A request that would outgrow its room
when decoded waits for a task to end, and takes its turn. So behind one very long task, a request of over 512 KiB can
time out. The leader's peak in the siege test, which also keeps about 2,300 connections open during a rollup:

| | MiB |
|---|---|
| At first | 66.7 |
| Smaller TLS sessions, and fewer seats | 59.2, 59.5; but 64.5 on two cores |
| Large frames in pages of their own, and dense requests take a turn | 57.9; 60.4–61.6 on two cores |
| Tasks give up 4 MiB to TLS | 55.1; 59.9–62.2 on two cores |
| Program text is let go before a large frame | 51.3; 57.6–58.7 on two cores |

The fourth step was expected to take 4 MiB off, and on two cores took nothing. Watching the process then showed 11 to
13 MiB of program text, which is more than its share.
