# tokio-rustls wherever it fits

**The problem.** Every encrypted connection went through [our own record layer](encryption.md), and our own code drove
every handshake. That asks a user to trust hand-written TLS code, although only tiny workers in large clusters need it.
tokio-rustls had been rejected from an estimate, and never built. The goal was to replace our layer, provided that 1,000
encrypted workers still fit in 64 MiB each.

All figures are from one machine of 32 cores, under a load of 30 to 300 from other work. The builds had overflow checks.

| | tokio-rustls only | The compact layer only | Both, as chosen |
|---|---|---|---|
| Anonymous memory for each of 1,000 idle connections | 11,305 bytes | 3,863 bytes | |
| Peak of a leader with 2,300 hostile connections and its own tasks | **71.1 MiB** | 62.7 MiB | 62.1, 63.0 MiB |
| The same, with 2 MiB more taken from its tasks | | | 57.9 MiB; 59.8 on two cores |
| The same, with the lake libraries linked and 4 MiB more taken, as it is now | | | 58.6 MiB, on 32 cores and on two |
| 1,000 workers: peak of the first leader, and of its successor | 42.0, 40.4 MiB | | 28.0 to 31.7 MiB in three clusters |
| 1,000 workers: highest peak of any worker, before and after the leader was killed | 44.4, **63.1 MiB** | | 43.1 to 52.2 MiB |
| Processor seconds for 32 million rows on three workers (9.1 and 9.2 without TLS) | 9.7, 11.5 | 9.1, 9.6 | 9.2, 10.0 |

Each cluster of 1,000 ran the rollup on 32 million rows twice, with an exact result and only the killed worker down afterwards.
They took 5.5 to 56 s to start, depending on the other work.
We expected the leader to be the obstacle, and it is not: in a cluster of that size it runs no tasks. The obstacle is a
worker that has both thousands of connections and a task. That small job used only about ten connections for each worker.
With a direct exchange or a reduce-side merge, every worker has 2,000, which would take 22 MiB in place of 7. That case was
not run, because it needs a million connections on one machine. The flooded leader stands in for it.

| Option | Outcome |
|---|---|
| tokio-rustls for everything | It exceeds the cap, as above |
| The same, with 15 MiB taken from the tasks | Only reasoned about. Taking [4 MiB](position-independence.md) already makes wide queries fail |
| Pool fewer connections | Only reasoned about. Readers visit their sources in a cycle, so nearly every fetch would need a handshake |
| Choose by the size of the cap | Only reasoned about. A standard session may buffer 80 KiB, so the limits on connections would no longer bound memory |
| **tokio-rustls for every handshake, and for as many sessions as fit in 1/64 of the cap** | Chosen |

A worker of 16 GB gets 3,051 standard sessions, and a client has no limit. Each end chooses by itself, since both layers
speak TLS 1.3. The compact layer now sees only authenticated peers.

**What failed.** The first version changed layers after the hello, and failed in two ways. aws-lc refuses to encrypt with a
key that does not start at record zero. And rustls had sometimes buffered bytes that followed the hello, which were then lost.
Now each end changes layers before it sends any data, at a moment when its peer is waiting for it.

**The price** is a second path through the code, one more round trip when connecting, and 5 MiB less for the tasks of an
encrypted worker of 64 MiB: one for the buffers, and four because the flooded leader was too close to its cap. tokio-rustls may
also take more processor time, perhaps because it reads 4 KiB at a time, but two noisy runs cannot settle that.
