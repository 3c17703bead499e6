# Authenticating on loopback with a shared key

**The problem.** In 0.2, a worker on loopback obeyed every caller. A second user of the machine fetched all 200,000 rows of a plain `run` over a file of
mode 600, with only `job list` and `job wait`, and read and dropped a table of `cluster up`. Replicas also had mode 644, in folders of mode 755.

## The options

| Option | Result |
|---|---|
| Make certificates for each local cluster | It needs no new protocol. But TLS takes 15 MiB from the tasks of a worker of 64 MiB, and [1,000 workers took 12 to 19 s to start, against 4](encryption.md) |
| Ask the kernel who owns the other socket (`sock_diag`). Not built | It needs no key, so even a client that names addresses would work unchanged. But it trusts whatever a tunnel or a container's proxy forwards, and some sandboxes lack it |
| Unix sockets in the cluster's folder. Not built | Every address would have two forms, a socket's path is limited to 107 bytes, and local clusters would no longer test the code that real ones use |
| Send a token in the hello. Not built | Whoever binds a stopped worker's port would receive it |
| **A challenge and a response under a shared key** | One more round trip for each connection, and nothing after that |

The MAC covers both socket addresses. Without them, a user who binds a stopped worker's port could relay a real handshake to a live worker, and then own an
unencrypted connection. The price is that no proxy can carry such a connection, so the tests that need one use `--open`.
The MAC is keyed BLAKE3 and the nonces come from the kernel, so a local worker never starts aws-lc.

## What it costs

Eight workers of 64 MiB ran the rollup of 6 million rows, seven times each in turn. The build was lightly optimised, and the machine had six times more runnable threads than cores, so
wall time meant nothing, and processor time only rules out a large difference.

| | Processor seconds, least | Median | Most |
|---|---|---|---|
| `--open` | 4.01 | 4.20 | 5.25 |
| **A local key** | 3.98 | 4.81 | 5.39 |
| Certificates | 4.22 | 4.97 | 5.50 |

In that run the highest peak of any worker was 48.1 MiB with the key and 45.8 without, which looked like a cost. It did not repeat. In four more clusters,
with 4 million rows, the highest peaks were 43.7 and 43.2 MiB with the key, and 42.3 and 43.6 without.

One start of 1,000 workers, on six cores that other work already saturated, was not ready after 100 s. It had no control without the key, so it shows nothing either way.

## Files

Giving a mode to each file as it is created would have touched a dozen places, and missed the next one. So a worker sets its umask to 077, and
changes the mode of its folder at each start, which also hides the files of an older release. Exported files already took their mode from the client's staging folder.

PostgreSQL refuses a folder that is too wide. That would have stopped every upgrade, and every Kubernetes volume, whose root belongs to another user. A local
cluster may be in a folder such as `.` that has other uses, so that folder is narrowed only if it holds nothing else.

The gateway already required its token for everything but its two probes, and a worker's health port gives only a fixed line. Only the check of the token file's mode had an exception for loopback.
