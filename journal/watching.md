# Watching a thousand workers without troubling their leader

**The problem.** The leader's one thread is what a cluster of 1,000 runs out of first ([a-thousand-workers.md](a-thousand-workers.md)),
and most people look at a page when the night is already bad. `job list` and `job show` are linearizable, so each has the
leader exchange a message with every worker. A page that called them would cost that much for each open tab.

## Who asks the leader

| Option | |
|---|---|
| Each request asks | The cost grows with the tabs, and with no leader the page has nothing to show |
| A cache that requests fill | The first request after an outage waits for the client's 30 s of patience. Counters miss the jobs that end between scrapes |
| **One task asks all the time, and requests never do** | Chosen. The cost is fixed, and the last state is there when the leader is not |

It uses a new request, `Glance`, which lists jobs without confirming the term. A deposed leader may answer it for the
moment until it notices, which a page can bear.

The leader's CPU, as a share of one core, in an idle local cluster of 1,000. Each figure is over 10 s, on a machine so busy
that idle alone also read 14.4 to 15.8% in another sitting, so differences of two points mean little.

| | Three runs |
|---|---|
| Idle | 12.3, 12.4, 13.2% |
| `job list` once a second | 17.5, 17.2, 17.6% |
| A gateway, with no page open | 14.6, 14.8, 13.7% |
| A gateway, and 50 requests a second for the page's data | 15.1, 16.0, 13.7% |

**A wrong guess:** that the gateway could afford to build its JSON for each request. Those 50 pages took 42% of a core, on the
threads that also serve queries. With one answer shared for 250 ms they take 6.4%. It is 264 KB, and about 20 KB compressed.

**With no leader,** the gateway asks each worker whether it is there. Otherwise a lost majority, a failed election and a gateway
that is cut off look alike, and they need three different things done. With 568 of 1,000 killed, the page said "432 of 1,000
workers answer, and it needs 501" 8.8 s after the last kill.

## Metrics come from the gateway, not from each worker

A worker's memory and disk already reach the leader in its heartbeat. An exporter in each would need the token on every
machine, a thousand targets to discover, and an HTTP server inside 64 MiB. One scrape of 1,000 workers is 7,000 series and 600 KB.
The price is that without a leader there are no figures for workers. They are left out then, and not repeated.

## A worker's probes

A TCP probe of its own port passes even when the process is frozen, since the kernel accepts the connection. A command as the
probe would start a second process inside the worker's cgroup. So `--health` answers two paths in about 70 lines, through the
control thread's own queue. After 1,000 probes the worker had 612 to 620 KB of anonymous memory, against 612 KB without the port.

The first test of it froze one of two founders as soon as the other was ready, and waited in vain for that one to lose its leader.
By hand, two seconds after the start, the same freeze showed within two seconds. We take it that the first founder was still the only voter,
and rightly ready. The test now waits until both are.

## What the cluster had to learn

It has no wall clock, and still has none. A job's deadline and time of submission are a label from its client, which the log
carries and nothing acts on. They are as good as that client's clock.
