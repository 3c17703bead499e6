# Can a worker do without the fixed address, and without unmapping its code?

**The problem.** The binary is [linked at a fixed address](fixed-address-binary.md), which gives up some address
randomisation. Workers also [unmap their code](worker-process.md), which lowers their resident size and frees nothing. We
wanted to drop both, provided that the tests of the memory cap still passed. Meanwhile the binary had grown to 110 MiB of
code, because the client now links DataFusion's engine.

Each figure is from one run on a busy machine, with overflow checks. "Rollup" is the peak of a worker of 64 MiB with its
executor, on 32 million rows. "Flood" is the peak of the encrypted leader in the test of hostile connections. "Hostile" is
the five tests that run adversarial queries at caps of 48 and 64 MiB.

## Position independence

| Link | Relocations | Patched tables | Idle peak | Rollup | Flood | Hostile |
|---|---|---|---|---|---|---|
| **Fixed address** | none | none | 10.8 MiB | 46.2 MiB | 63.0 MiB | All pass |
| PIE | 7.42 MiB | 4.70 MiB | 22.3 MiB | 54.4 MiB | | |
| PIE with packed relocations (RELR) | 0.07 MiB | 4.70 MiB | 14.6 MiB | 54.9 MiB | 70.8 MiB | Two fail; one worker reached 69.9 MiB |
| The same, with identical code and data folded | 0.06 MiB | 3.51 MiB | | | | |
| PIE, with the tables' size taken from the tasks | | | 21.7 MiB | 51.3 MiB | 61.4 MiB | No worker exceeds its cap, but three tests fail: four queries are refused or fail, and two need a retry |

RELR removes the reading of relocations at the start, but the tables are still written, in the worker and again in its
executor. That costs 9 MiB of 64. Before the engine was linked the tables took 3.2 MiB, of which 1 MiB was the time zone
database. Folding data saves a quarter, but may give two statics one address, so it was linked and not run. A second binary
for workers was only reasoned about: it would still hold the time zones and the scalar functions, and there would be two
files to install.

**Choice.** The default stays fixed. The feature `pie` builds a normal executable, and the container image uses it. A worker
measures its patched tables and takes them from its tasks, so both builds keep the cap. RELR is not used, because it needs
glibc 2.36 and does not lower the peak during a job.

## Unmapping code

| | Resident code: worker, executor | Rollup | Flood | Hostile |
|---|---|---|---|---|
| **Unmapping** | 11.9, 11.8 MiB | 46.2 MiB | 62.1 MiB | All pass |
| No unmapping | 14.9, 14.6 MiB | 49.6 MiB | 65.9 MiB | Two fail; one worker reached 65.1 MiB |
| No unmapping, and 4 MiB taken from the tasks | | | 61.7 MiB | Three fail: three queries are refused, and one worker reached 68.0 MiB |

We guessed that 4 MiB would pay for it, because that is what the rollup shows. But an executor lives through many queries, and
without unmapping it accumulates the code of all of them. Ordering functions by a profile would shrink the resident code
itself. It was not tried, because the list of functions would have to be regenerated as the code changes.

One surprise: a copy of the same binary made with `cp` had 3 to 4 MiB more resident code than the linker's own output. The
kernel had probably cached the copy in large folios, and mapped them whole. That later broke the cap, and [is now prevented](large-folios.md).

**Choice.** A worker with a cap of 2 GiB or more sets aside 32 MiB for code, and never unmaps it. Smaller ones still do.

## Other processors

The default build needs x86-64-v3, and died of SIGILL on a generic virtual processor. A check in Rust would not be safe, since
the compiler may use AVX2 before `main`, and treats `is_x86_feature_detected!("avx2")` as constant. So the check is in assembly,
and runs from `.preinit_array`. Under QEMU, the models `qemu64`, Nehalem and Ivy Bridge get the message, and Haswell starts.

`cargo check --workspace --all-targets --target aarch64-unknown-linux-gnu` passed with no change to the code, using Debian's
Rust 1.96 and its cross compiler. Nothing was run on aarch64.
