# Connecting after an election

**The problem.** In [a long night](long-night.md), the winner of an election declared three live workers dead.

**The cause, as reproduced.** A new leader declares a worker dead that has not reported within about a second. Followers have no connections to each other, so a report needs two new ones: the
leader's to the worker, and the worker's to the leader. The kernel repeats a lost SYN only after a second. The options that [retransmit control messages soon](data-gives-way-to-heartbeats.md) were also set only after authentication.

| Option | Verdict |
|---|---|
| Give each worker the full 3 s under the new leader | Not built. A worker that died just before its leader would be declared dead after over 6 s, and 5 s are promised |
| Count 3 s from the old leader's last message | Not built. It gains a second at most, and nothing after an election that took 2 s |
| Keep connections between all members | Not built. They grow with the square of the cluster |
| **Try the TCP handshake again on a second socket every 100 ms, and set the options first** | Chosen. No timeout changes |

Only the TCP handshake is repeated. The peer's kernel answers that, so a busy process draws no further attempts. A machine that is gone is sent about ten SYNs a second by each worker that has messages for it.

Twelve workers ran a job in a network namespace that dropped packets at random, and the leader was frozen. Each trial had a new cluster, on a busy machine with Linux 7.3.

| Build | Loss | Trials | Live workers that missed the new leader's deadline | Seconds to a new leader |
|---|---|---|---|---|
| Before | 5% | 7 | 1 | 1.1 to 1.6 |
| Before | 10% | 7 | 8 | 1.2 to 2.1 |
| Before | 20% | 7 | 14 | 1.5 to 5.6 |
| A second socket | 10% | 10 | 0 | 1.1 to 1.6 |
| A second socket | 20% | 10 | 3 | 1.4 to 2.2 |
| **And the options first** | 10% | 10 | 0 | 1.0 to 1.7 |
| **And the options first** | 20% | 10 | 0 | 1.4 to 2.0 |

In every trial the frozen leader was declared dead 1.0 to 1.2 s after the election.

**What is left.** A link that *delays* packets by a large part of a second still makes a worker miss the deadline, and jobs count a worker as lost 0.3 s after the election, until it reports.
The long night's own logs were not examined, so its three deaths may have had that cause.
