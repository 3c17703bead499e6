# Without TLS, a message that was corrupted on its way was believed

Found while checking the fixes for 0.2.1.

**How it showed.** A proxy that flipped one bit of a frame got the changed bytes delivered. By reading, a size of zero in a shuffle's `Describe`
reply then drops that source's rows from a task, and a changed log entry or list of files is applied as it arrives.

**Cause.** Blocks and replicas have checksums, but the messages around them had only TCP's, which has 16 bits and is computed again by every proxy.

**Fix.** On a connection of format version 11 without TLS, each frame has a CRC-32 between its length and its body. A mismatch fails the connection, and the caller
does what it does after any broken connection. The length leaves the checksum out, and the checksum is read with the body. At first it was
read with the length, so a server no longer reserved memory once it knew a size, and `a_slow_sender_loses_its_memory_to_a_waiting_one` never ended.

**Test.** `a_flipped_bit_in_a_frame_is_an_error` in `crates/base/rpc/tests/connections/main.rs`.

**Cost.** Four bytes and one checksum at each end for every frame. It is part of format version 11, and needs no finalization. A connection to a program
of 0.2.0 still has no checksums.
