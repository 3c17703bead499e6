# Without TLS, a message that was corrupted on its way was believed

Found while checking the fixes for 0.2.1.

**How it showed.** A proxy that flipped one bit of a frame got the changed bytes delivered. By reading, a size of zero in a shuffle's `Describe`
reply then drops that source's rows from a task, and a changed log entry or list of files is applied as it arrives.

**Cause.** Blocks and replicas have checksums, but the messages around them had only TCP's, which has 16 bits and is computed again by every proxy.

**Fix.** On a connection of format version 11 without TLS, each frame starts with a CRC-32 of the rest. A mismatch fails the connection, and the caller
does what it does after any broken connection.

**Test.** `a_flipped_bit_in_a_frame_is_an_error` in `crates/base/rpc/tests/connections/main.rs`.

**Cost.** Four bytes and one checksum at each end for every frame. It is part of format version 11, and needs no finalization. A connection to a program
of 0.2.0 still has no checksums.
