# Rolling upgrades

**Problem.** Every message and log entry was plain postcard, which has no tags. One new field in a job's report therefore changed the handshake's number and the data
folder's, and an operator had to build a new cluster. The two numbers had reached 9 and 7, and both were raised by hand, with no test to say when.

## The encoding

I expected to move to an encoding whose readers skip what they do not know, and measured three. The values are a heartbeat, a reduce task with 1,000 sources, and a
catalog of 100,000 files. The task is the real type, and the other two are copies of the private types. Times are for encoding and decoding together, the best of five on one core.

| Encoding | Heartbeat | Task | Catalog |
|---|---|---|---|
| postcard, as before | 67 B, 0.23 µs | 6.9 kB, 66 µs | 2.41 MB, 9.3 ms |
| **postcard after a version byte** | 68 B, 0.28 µs | 6.9 kB, 67 µs | 2.41 MB, 9.4 ms |
| postbag 1.1 `Slim`, which adds a length to each struct | 81 B, 2.4 µs | 12.9 kB, 709 µs | 2.61 MB, 50 ms |
| postbag 1.1 `Full`, with field names | 330 B, 7.1 µs | 44.1 kB, 1,478 µs | 5.01 MB, 101 ms |
| MessagePack (`rmp-serde`), with field names | 317 B, 1.1 µs | 42.8 kB, 196 µs | 5.09 MB, 19 ms |

Protocol Buffers would need a second definition of every type, with conversions, and I did not measure them.

The cost was not what decided it. **Skipping is the wrong behaviour for most of what we send.** A member that skips a field of a command diverges, and writes a snapshot without it.
A worker that skips a field of a plan gives a wrong answer. So the writer must know its readers' version and hold back in any case, and then tags add nothing.
Kafka's protocol and Elasticsearch's transport work this way. It took two small serde adapters, and the bounded decoder for untrusted bytes stayed as it was.

A heartbeat also carries the worker's build now, which adds five bytes. A plan's list of 30,000 files grew by one byte, because each entry's version is the same as the last one's.
Decoding that list takes 3.2 ms instead of 2.9.

## The cluster version

| System | Who raises the version | Going back |
|---|---|---|
| etcd, TiKV | The cluster, as soon as every member is new | Not by just restarting the old binary, once the last member is upgraded |
| CockroachDB | The cluster, unless the operator has told it to wait | Until then |
| Kafka (`metadata.version`) | The operator | Until then |

We follow Kafka. A nightly job should run at least once on the new release before the way back closes, and an operator who forgets to finalize loses only new features.

The cluster version is in the membership, beside each member's build, and not in the catalog. Admitting a worker and finalizing are then the same kind of entry, so they cannot race.
One race remains, because a worker may restart with the old binary just as the entry commits. That worker can decode the entry, and stops at it.

## Jobs

| Option | Why not |
|---|---|
| Every release can produce the previous one's runs and hashes | The row format is where most of the speed work happens, and it would exist twice. A difference that no golden file notices would give a wrong answer |
| The scheduler restarts a job on another group of workers | Attempt ids are unique only within one scheduler and one term, so a restart needs new fencing |
| **Tasks run only on the leader's build** | Chosen |

A new term already rebuilds each job from the output that workers report. So the leader ignores the output of other builds, treats those workers as draining, and hands over leadership
when they outnumber its own. The scheduler did not change. The price is up to half the cluster's capacity during an upgrade, and one restart of the jobs that are running halfway through it.

## Golden files

Samples written by hand would miss variants, and would go stale. `serde-reflection` needs each nested enum to be named, and identifies types by name, so it cannot tell two `Result`s apart.
A small deserializer instead invents values and records what each type asks for, which gives both a readable list of fields and samples of every variant.

## The test

The second build is today's source with 18 insertions, which `cargo xtask next-release` makes. A patch file would have broken with every nearby edit, and variants behind a feature would have been
in the product. Only our own crates are compiled again, without optimisation.

To check the test, I made that build's leader give tasks to workers of both builds. **The test still passed.** Its jobs were so small that each had one range, so the routing hash decided nothing.
They now have a range for each worker, the test asserts that, and the same bug fails all three upgrades, with "a row is of the wrong range".

## What is not covered

- A golden file shows that a physical plan still decodes, and not that it still means the same. The rolling upgrade has clients of both builds, but its second build is made from today's source.
  Once 0.2.0 is released, that test should also run against its binary.
- The simulator runs one build. Mixed builds are tested on virtual time only in the control plane's scenarios.
