# Fuzzing

**Two drivers, one set of targets.** libFuzzer needs its own flags, and so its own build of Arrow, which is too much for
every change. Random bytes alone never get past a checksum. So the targets are a library, with seeds from the real
encoders, and they put checksums right. The tests mutate those seeds blindly, in seconds. `fuzz/` gives the same
functions to libFuzzer. Plans need DataFusion and a whole engine, so they are mutated blindly and sent to a real worker.

Under AddressSanitizer, one core each, on a loaded machine:

| Target | Minutes | Inputs | Edges reached | Found |
|---|---|---|---|---|
| `port` | 17 | 964,000 | 10,908 | |
| `messages` | 7 | 1,673,000 | 6,825 | |
| `requests` | 17 | 325,000 | 21,084 | |
| `blocks` | 17 | 1,746,000 | 1,337 | |
| `index` | 2 | 45,000 | 1,839 | Blind mutation had already found [one bug](bugs/early-security.md) |
| `manifest` | 10 | 2,301,000 | 3,267 | |
| `input` | 17 | 323,000 | 12,126 | |

These are short runs. `input` and `requests` were still reaching new code when they stopped.

**A target that tested nothing.** `requests` first ran at 5,000 inputs a second and found nothing, with 39 edges. The
sanitizer moves locals to a stack of its own, so the decoder took every message for too deep. Its seeds now assert that they
are understood, as do those of `port`, `blocks` and `index`. That caught a change to the store's protocol within the hour.

**Left out.** Messages from peers are decoded and not acted on. Workers trust each other, and one that lies can make
another panic.
