# Encryption in under two kilobytes a connection

**The problem.** A leader of 64 MiB has two connections for each of 1,000 workers, and makes them all in the second or
two after an election, perhaps while its own task is at its peak. Every figure here is from one machine of 32 cores
that was heavily loaded by other work, so processor time means more than wall time.

## Memory

The growth of a worker's anonymous memory, over 1,000 idle control connections:

| | Bytes each |
|---|---|
| No TLS | 1,871 |
| `tokio-rustls`. Not built for workers: it keeps a read buffer of 4 KiB on top of the next row | |
| rustls's unbuffered interface, with every buffer freed between calls | 6,811 |
| **rustls for the handshake, and then only its two ciphers** | 3,604 |

The guess was that buffers were the cost, so the unbuffered interface was built first. It left 5 KB of state, and a
leader under siege reached 66.7 MiB. Now rustls gives up its keys, as it would to the kernel's TLS, and `net::tls` puts
records through rustls's own ciphers. That is about as much code as driving the unbuffered interface was. The price: no key updates. A
connection is not pooled past half of its keys' life, and fails at the end of it, which is 16 million records.
The kernel's TLS was not an option: this machine's kernel does not offer it.

What a call cannot pass on must be kept, so two things bound it. Control records are 2 KiB and not 16, since a leader
may hold one from every worker. Sealed bytes that wait for a socket share 512 KiB, and batches shrink as that fills.
A listener has 128 handshakes under way at most, of 6 KiB each.

TLS's code and keys raised the rollup's peak by 3 MiB, so with credentials the tasks give up 4.

## Handshakes

An election at 1,000 workers took 8.9 s with TLS, against 4.1 s without. A profile was full of P-384, which nobody had
asked for: it was the certificate library's default. With P-256 a handshake takes the listener 0.6 ms and not 1.2.

| 64 MiB each, leader killed after a small rollup | Ready | To the next commit | Elections | Highest peak of a leader, MiB |
|---|---|---|---|---|
| 1,000 workers, plain, three runs | 3.4–4.0 s | 3.8–4.2 s | 1 | 21.4 |
| 1,000 workers, TLS, two runs | 12.5, 18.6 s | 4.9, 6.5 s | 1 | 28.8 |

No job lost a worker, all 999 were up afterwards, and the highest peak of any was 31.6 MiB.
Each process spends about 30 ms on its
first handshake, probably seeding aws-lc's generator. That is why 1,000 on one machine are slow to be ready.
Session tickets are off, since one worker's is of no use with the next. Ed25519 was not tried, as browsers refuse it for the gateway.

## What it costs the main job

64 million rows, from submit to saved, alternating. Processor time is that of all the workers.

| Workers | Pairs | Processor seconds, plain | With TLS | Wall seconds, plain | With TLS |
|---|---|---|---|---|---|
| 8, before tasks gave up 4 MiB | 4 | 16.7–18.1, median 17.3 | 18.6–19.9, median 19.7 | 2.6–3.0 | 2.9–4.5 |
| The same, later | 5 | 16.8–18.1, median 17.6 | 18.5–19.5, median 18.6 | 3.1–13.7 | 3.1–8.7 |
| **8, as it is now** | 5 | 16.0–18.0, median 16.6 | 17.0–17.9, median 17.7 | 3.8–4.3, median 4.1 | 3.4–5.7, median 4.0 |
| 250, on two levels | 1 | 41.3 | 54.8 | 2.6 | 2.2 |

So 6 to 14% more processor time for 1.5 GB of shuffle, and no difference in wall time that this machine could show. The last
row has a job too small for its workers: 6,300 pairs of them shake hands to move half a megabyte each. Its highest peak was 32 MiB.

In a profile, AES-GCM itself was under 2% of all samples. The rest was not taken apart: there are two more copies of each byte
when sending and one when receiving, and smaller system calls. Separate machines were not measured here.

## The exact rules

The manual of 0.4.0 leaves out these details.

Encryption takes 8 MiB and 1/64 of the memory cap from a worker's tasks, and 9 MiB more if the cap is under 2 GiB. Our own framing of records saves
7.4 KB on each connection. It sends no `close_notify` and accepts no key update, so it reconnects after 16 million records.
