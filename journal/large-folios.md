# Resident code that depended on how the binary was installed

**The problem.** On 47 machines with Linux 6.18, 188 workers of 64 MiB ran the rollup on 9 billion rows. The median peak was 56
to 58 MiB, but the highest was 64.1, which is over the cap. The peaks fell into three groups, near 56, 60 and 63 MiB. High workers came
in runs of neighbours, as those of one machine do, and the same ones were high in both jobs. That ruled out retained pages and connections, which
are alike on every machine.

**The cause.** The page cache holds a file in folios of up to 2 MiB, whose size depends on how the file was written or read. Recent
kernels map a whole folio on a fault, where they used to map 64 KiB. The code that a worker runs is scattered through a large binary, so
most of what was mapped never ran. We had [seen this once](position-independence.md), and left it. The tests missed it because they
ran the linker's own output.

| Option | Outcome |
|---|---|
| `MADV_RANDOM` or `MADV_NOHUGEPAGE` on the whole program | Only reasoned about. They affect how pages are read, and not folios that are already cached |
| Evict the file from the cache, and read it again in small pieces | Only reasoned about. Folios that another worker has mapped cannot be evicted |
| Take 8 MiB from the tasks | Not tried. [Taking 4 MiB](position-independence.md) already got queries refused |
| **Cut the program into mappings of 64 KiB** | Chosen. A fault never maps past the end of a mapping, whatever the cache holds |

We had [rejected the last option](program-text.md) for its number of mappings. A process now has about 2,600, of the 65,530 that Linux allows.

**Results.** The highest peak among four workers of 64 MiB, on 16 million rows, with one binary of 152 MiB on ext4. Each figure is from one
run. For "After", a preloaded library made the same calls, so that both columns ran the very same file.

| How the file got into the cache | Before | After |
|---|---|---|
| Written 4 KiB at a time | 42.6 MiB | 42.6 MiB |
| Evicted, and read with `cat` | 43.1 MiB | 42.2 MiB |
| Copied with `cp` | 45.0 MiB | 41.8 MiB |
| Written 8 MiB at a time | 50.5 MiB | 42.6 MiB |
| The same, with 30 workers and 150 million rows | 52.7 MiB, in 9.1 s | 46.4 MiB, in 9.1 s |

In the worst case, an executor's resident code fell from 19.3 to 11.6 MiB. The tests of hostile queries now run a copy that was made in one write.
On such a copy, the old program fails all four cases with many functions. The new one passes them, and peaked at 45.4 MiB with 30 workers.
