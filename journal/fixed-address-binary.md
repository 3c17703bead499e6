# One binary, linked at a fixed address

**The problem.** The worker and the client are one binary of 69 MB, most of it the SQL planner, which a worker never
runs. Code that is never run is never resident, so we expected that to cost a worker nothing. But an idle worker
of a three-worker cluster had a `VmHWM` of 12.6 to 13.1 MiB, a fifth of its cap.

`readelf -S` showed why. Rust links position-independent executables, so at each start the loader reads 3.1 MiB of
relocations (`.rela.dyn`) and writes to 2.5 MiB of tables (`.data.rel.ro`), whether or not their code ever runs.

| Link | Idle `VmHWM` | Of which anonymous | 100 runs of `--version` |
|---|---|---|---|
| Position-independent | 12.6–13.1 MiB | 3.0 MiB | 0.33 s |
| **`-no-pie`** | 7.3–7.7 MiB | 0.5 MiB | 0.19 s |

That is 5.3 MiB of every 64, and 2.5 GiB of real memory when 1,000 workers share a machine.

Not tried: packed relocations (`-z pack-relative-relocs`) would save the reading but not the writing, and need
glibc 2.36. A second binary for workers would still carry the scalar functions, and there would be two
things to install.

**The price** is that the program's own address is not randomised. The heap, the stacks and libc still are. The flag is
given in `crates/programs/cli/build.rs`, so it touches only the final link.
