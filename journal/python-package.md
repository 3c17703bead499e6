# The Python package: run the binary, and package the one that is already built

**The problem.** An analyst should get from `pip install` to a DataFrame with no Rust and no cluster to set up, on a system as old as
RHEL 9. The tests should prove that without building the program a second time.

## How Python reaches the engine

| Option | Finding |
|---|---|
| An extension module, with PyO3 | Not built. The engine plans and runs tasks by starting its own binary again, which would be the Python interpreter |
| A gateway, and the Flight SQL driver | Not built. It needs a server, ports and a token for each session, and Flight SQL takes no paths |
| `run --output`, and read the Parquet back | Not built. The rows would be encoded twice, and every result would need a folder |
| **`run --format arrow`, to a temporary file** | Chosen. Types and order are kept, and pyarrow maps the file without a copy |

A tiny query took 85 ms, including the start and the end of its worker (the median of nine, on a busy machine). That left no reason to keep
workers between queries.

The exit code is not enough for exceptions, because code 1 covers both bad data and lost machines, and only the second is worth a retry. The
report is not enough for progress, because it is written at the end. So `run --events` writes both as lines of JSON. One case is still recognised by
its text: a cluster of another version is an invalid argument to the command, and a test holds that message to its exception.

The query and the report were first kept in a temporary folder, and every killed Python process left one behind. They are now files without
names, which the child inherits and opens as `/dev/fd/N`.

The child runs in its own session. Otherwise a terminal's Ctrl-C would reach it twice, directly and through Python, and a second Ctrl-C
means leaving without the cluster's confirmation.

## An older glibc

Built on Debian 12, the binary needed glibc 2.35, and maturin refused it for `manylinux_2_34`. Only two symbols were at fault, `hypot` and `hypotf`.
Linking with zig would work on any build machine, but costs a full build of its own, and the released binary would be linked differently from the
tested one. It was not tried. The program now defines the two functions with the `libm` crate, which was already a dependency, and maturin accepts it.
The price is that a release must be built on glibc 2.36 or older. The binary has not been run on RHEL 9 itself.

## No second build

Maturin builds one crate by itself. We guessed that this would change the features of the dependencies, and rebuild DataFusion. `cargo tree`
showed that the guess was wrong: only five of our own crates differ from the tests' build. But those and all that depend on them would be
compiled again, and the result would replace the binary under test. So `xtask/prebuilt-cargo` answers maturin's request for a build with the existing
binary. Maturin still audits it, and the wheel (53 MiB), the jars and the tarball (52 MiB each) all contain the same program.
