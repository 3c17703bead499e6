# Compressing what is already packed

**The problem.** On separate machines, [bytes on the wire are half of a night](routing-distinct.md#on-separate-machines),
and two thirds with a second level. A row of the rollup packs into 24.2 bytes, in which
[LZ4 and zstd find nothing](run-format.md#bytes).

What is left comes from knowing that a block is a *set* of records in one bucket. Their order is free, so sorting them by
their widest lane saves its top bits. Their bucket is known, so the lane that routed them can be stored as its hash,
without the bits that all share. And common keys can be stored as their place in a dictionary from the plan.

| Option | Bytes a row | |
|---|---|---|
| Packed only | 24.2 | Kept for partials, and for runs that stay in one machine's memory |
| Unpack a block, and compress it a lane at a time (`a51397e`) | 19.3 | Took more processor time |
| **Compress the packed rows as they lie, and move the other fields several at a time** (`3300562`) | 19.6 | Chosen. `4a4fb29` gave it vector instructions |

The guess was that on one machine compressing costs more than it saves (`7125dfa`). With a cold cache it won four rounds
of four there, by 8%, while partials shrank by only 7%. So since `14ed66b` whole rows are compressed whenever they will meet
a disk or a network, and partials never. `--compress` overrules that. Rows with strings outside the dictionary are not compressed.

## A wrong guess: congestion control

On nine one-core VMs the rollup seemed 7% slower under BBR than under CUBIC, so the shuffle's sockets were made to avoid
BBR (`9aaf481`). But that compared two sittings. Run alternately, four times each, BBR took 11.2–11.8 s and CUBIC
10.8–12.2 s, and the change was taken out again (`c89c330`).
