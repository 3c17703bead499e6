# Copies on disk, and moving them in one mebibyte

## Where the checksums go

**The problem.** Every read must be checked, including a scan's reads of single Parquet pages at any
offset, with direct I/O, into the scan's own buffer.

- A checksum for each large block means reading whole blocks into a second buffer and copying.
- A checksum at the end of each 4 KiB page shifts the data, so every read needs compacting.
- A table at the end of the file makes the writer's memory grow with the file, and one in a second
  file needs a second fsync and makes the commit two renames.
- **Chosen:** one page of CRC-32s before every 1,024 pages of data. It costs 0.1% of the disk and one
  more small read for each 4 MiB. Data stays aligned, so it is read in place and checked in place.

The price is that a copy is not itself a Parquet file: `table get` gives one back. The options that
lost were ruled out by reasoning, and were not built.

A copy's id, owner and size are its file name. There is no index to keep in step with the folder, and
a copy that was cut short is caught because a read comes up short.

## Buffers that a paused peer cannot keep

**The problem.** A worker of 64 MiB has 1 MiB for all its transfers: six buffers of 128 KiB, and the
rest for each transfer's checksums. With framed blocks, a sender holds its buffer until the peer has
taken the frame. Three paused readers then stop a worker from serving anybody, and at the end of a job,
when every worker sends copies to its partners at once, senders can hold every buffer while takers
wait for one.

- A share of the buffers for each peer fails as soon as more peers pause than there are shares.
- Dropping a transfer that has stalled for a second fails healthy ones on a slow or limited network.
- **Chosen:** bodies have no frames. A sender whose peer stalls for 50 ms gives its buffer back, waits
  for room in the socket with nothing in hand, and reads the rest from its disk again. A taker writes
  down the whole pages that it has and keeps less than a page. Sending and taking have separate buffers.

A test has twelve readers pause on one worker while four workers send to each other, and then lets
one of the twelve go on to the end.

## A frozen holder

A frozen process still accepts connections, since the kernel does that. Until the leader declares it
dead, about 2.8 s later, it looks merely slow. A reader therefore asks the next holder as well after
100 ms, takes the first answer, and asks the laggard last for the next 30 s. A holder answers only once
it has its first block in hand, so a hung disk is passed over in the same way.

## A damaged copy is kept

Deleting it at once would be simpler. But three copies with one bad page each still hold the whole
file, so it is served until a sound one is renamed over it.
