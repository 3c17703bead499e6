# One port, plain frames, and no buffers

**The problem.** On the machines that matter, the network moves 75 to 145 MiB/s and costs most of
the one core, and a worker has 64 MiB in all. A leader talks to 1,000 workers. So a connection must
cost almost no memory, and a byte must not be copied in user space.

**Options.**

- gRPC or HTTP/2 would give multiplexing and flow control, at the price of framing copies and
  buffers for each connection. Not built: data and control must not share a connection anyway, or a
  heartbeat would queue behind a megabyte of a run.
- A length-delimited codec over a buffered stream keeps a read and a write buffer for each
  connection, and copies every frame through them. Not built.
- **Chosen:** a length and the bytes, written with one vectored call from the caller's buffers and
  read straight into the caller's buffer. The only buffer is 128 bytes of read-ahead, so that a
  heartbeat costs one system call and not two. A connection carries one call at a time, and idle ones
  are pooled.

**Deadlines are on progress, and progress is 16 KiB.** A deadline on the whole call would have to
depend on its size and on the rate limit. A deadline that any byte resets lets a peer hold a buffer
for ever by sending a byte at a time. The deadline is long (15 s), because it is not how death is
noticed: every wait also watches the leader's verdict on its peer, and ends the moment that changes.

**A stale pooled connection.** Looking at a connection before use misses a peer whose machine has
restarted, since the reset comes only in answer to the next write. So `Dialer::call` sends the
request, waits for the first byte of the answer, and repeats on a new connection if a pooled one
broke first. Every request is a read, or is otherwise safe to repeat.

**The rate limit** is paid before bytes move, in slices of a hundredth of a second, from one account
for each direction. Paying afterwards is simpler, but lets every connection get a buffer ahead.
Control traffic is exempt, so that a low limit cannot get a worker declared dead.

**Control connections go one way.** One two-way connection for each pair would halve a leader's
sockets, but needs a rule for who dials and for when both do, between workers that may have no ids
yet. Measured with 1,000 workers on one busy 32-core machine: the leader had 2,014 open files and
9.3 MB of heap in all, of which the tasks for its connections are about 4 KB a peer, and used 11% of
a core when idle. That was not worth a second protocol.

**The rate limit, measured.** Five workers limited to 8 MiB/s ran a rollup in 13.0 s, against 3.4 s with
no limit. Each received about 68 MB of runs, which alone take 8.1 s at that rate.

[Encryption](encryption.md) came later, below the frames. It adds copies, but still keeps no buffers.
