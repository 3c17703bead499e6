# Why a busy leader exceeded its cap

**The problem.** A leader of 800 workers [peaked at 81.5 MiB of 64](separate-machines.md#800-workers-of-64-mib-on-200-machines) while 200 clients
listed the tables. Making that one request cheap removed the symptom, but did not explain why being slow should take memory.

**The wrong guess** was a queue. The control thread's channel of events is unbounded, and its outbound queues allow 256 messages for each peer.
But the events come only from the worker's own threads, and the outbound messages share their large parts.

**The cause.** The server reserved memory for a reply once it was *encoded*. Before that, the control plane had built it as a structure, and it built
the replies to all waiting requests in one step. An idle leader has one request in a step. A busy one has up to 128, and a read that waits for a
majority's confirmation is answered together with all the others. The status of 800 workers takes about 250 KiB, by the sizes of its types.
That night's leader was not profiled, so this is inferred for it, but the cause needs no large cluster. With three workers of 64 MiB and a
table of 12,000 files, 200 clients that opened the table at once took the leader to **103 MiB**.

| Option | Verdict |
|---|---|
| Let only a few requests into the control plane at once | A request can wait 10 s for a majority, so a few of them would block `cluster status` just when it is needed. Not built |
| Share one reply between equal requests | It bounds nothing when the requests differ. Not built |
| **Requests take turns, and a step stops after its replies have listed 2,048 items** | The same clients take the leader to **17 MiB**. Kept |

Turns also bound the length of a step, so heartbeats are read between two large replies, and no flood of reads of any kind can keep a leader
silent for long. The queue of turns replaced the separate queue in which requests waited for a new leader's sync.
