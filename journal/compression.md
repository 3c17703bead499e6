# Compressing what is already packed

The format that this describes was later replaced: see [row-format.md](row-format.md).

**The problem.** On separate machines, [bytes on the wire seemed to be half of a night](routing-distinct.md#on-separate-machines),
and two thirds with a second level. A row of the rollup packs into 24.2 bytes, in which
[LZ4 and zstd find nothing](run-format.md#bytes).

What is left comes from knowing that a block is a *set* of records in one bucket. Their order is free, so sorting them by
their widest lane saves its top bits. Their bucket is known, so the lane that routed them can be stored as its hash,
without the bits that all share. And common keys can be stored as their place in a dictionary from the plan.

| Option | Bytes a row | Share of the processor's time | |
|---|---|---|---|
| Packed only | 24.2 | | Kept for runs that stay in memory |
| Unpack a block, and compress it a lane at a time (`a51397e`) | 19.3 | About 16% | |
| Compress the packed rows as they lie, and move the other fields several at a time (`3300562`) | 19.6 | About 12% | |
| **The same, with vector instructions** (`4a4fb29`) | 19.9 | About 11% | Each column is padded to 32 bytes |

The shares are from profiles on a busy machine. The estimate beforehand was 20 ns a row, and it is nearer 36. Storing a hash
in place of its word needed a hash that can be undone, so that changed too. Rows with strings outside the dictionary are
not compressed. Larger dictionaries, and codes for depots and weights, would reach about 18.3 bytes, but by estimate each
costs more time than it saves.

## Where it pays

Alternately, every answer exact:

| | Compressed | Not | |
|---|---|---|---|
| One machine, 8 workers, a cold cache | 14.6, 13.8, 14.6, 15.6 s | 15.7, 15.0, 16.4, 15.9 s | **8% faster**, for 12% more processor time |
| Nine one-core VMs | 10.8, 11.6, 12.2, 11.4 | 10.8, 11.3, 11.6, 11.6 | Even |
| The same, two levels | 15.2, 15.1, 16.0, 15.7 | 15.0, 16.2, 15.9, 15.6 | Even |
| 61 one-core VMs | 7.4, 7.3, 7.3 | 7.3, 7.5, 7.5 | Even |
| Nine VMs of 1,133 MiB with disks of 80 MiB/s, once | 175 | 205 | **14% faster** |

**The guess was the wrong way round.** It was built for the VMs' network, and expected to lose on one machine. But on the
VMs the one core pays for both, 7.7 ns for each byte saved against 36 for the row, while on one machine the disk is the
limit and the cores have time. The default was changed twice before that was measured (`7125dfa`, `279c337`).

Now rows are compressed whenever they will meet a disk or a network (`14ed66b`), and `--compress` overrules that. Where
the disk is very fast and the cores are not, that should cost up to a tenth. The second exchange never is: its partials
shrank by only 7%. That, and the codings, changed later: see [width-classes.md](width-classes.md).

## A wrong guess: congestion control

On nine one-core VMs the rollup seemed 7% slower under BBR than under CUBIC, so the shuffle's sockets were made to avoid
BBR (`9aaf481`). But that compared two sittings. Run alternately, four times each, BBR took 11.2–11.8 s and CUBIC
10.8–12.2 s, and the change was taken out again (`c89c330`).
