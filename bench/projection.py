#!/usr/bin/env python3
"""The rollup's time on machines that are not at hand. It needs only Python's standard library.

  bench/projection.py --terabytes 40 --workers 800 --cores 4 --memory-gb 16 --disk-mb 500 --network-gbit 10

Each phase takes as long as the slowest of a worker's cores, disk and network. The processor's costs were
fitted to two runs on nine one-core VMs of 1,700 MiB: see journal/cost-model.md for these, and for the errors.
"""

import argparse
from dataclasses import dataclass

INPUT_BYTES, PACKED_BYTES, COMPRESSED_BYTES = 28.7, 24.1, 20.1
# Nanoseconds of one core for a row, and for a byte on the wire. The VMs' network is unusually dear.
MAP, MERGE, DISTINCT, GROUP, COMPRESS, EXPAND, WIRE = 60, 97, 178, 30, 28, 8, 7.7
RUNS_SHARE_OF_MEMORY = 0.6
SUSPICION_S, PARTNERS, RANGES_A_CORE = 1, 8, 19


@dataclass(frozen=True)
class Night:
    rows: float
    workers: int
    cores: int = 1
    memory: float = 64 << 20
    disk: float = float("inf")
    network: float = float("inf")
    levels: int = 1
    compresses: bool = True

    def phase(self, nanoseconds, read, written=0, sent=0):
        """Its seconds. The arguments are for one row."""
        cores = (nanoseconds + sent * WIRE) * 1e-9 / self.cores
        return self.rows / self.workers * max(cores, (read + written) / self.disk, sent / self.network)

    def phases(self):
        """The map by itself; the map with the merges that run beside it; and the two reduces."""
        row, compress, expand = (COMPRESSED_BYTES, COMPRESS, EXPAND) if self.compresses else (PACKED_BYTES, 0, 0)
        hop = row * (1 - self.workers ** (-1 / self.levels))
        on_disk = max(0, row - self.memory * RUNS_SHARE_OF_MEMORY * self.workers / self.rows / self.levels)
        merges = self.levels - 1
        work = MAP + compress + merges * (expand + MERGE + compress)
        return (
            self.phase(MAP + compress, INPUT_BYTES, row),
            self.phase(work, INPUT_BYTES + merges * on_disk, self.levels * on_disk, merges * hop),
            self.phase(expand + DISTINCT, on_disk, sent=hop),
            self.phase(GROUP, 0),
        )

    def clean(self):
        return sum(self.phases()[1:])

    def bad(self, lost):
        """Survivors share the lost work, but first a dead worker's few partners must map its input again."""
        mapping, _, distinct, _ = self.phases()
        waiting = SUSPICION_S + mapping / PARTNERS + distinct / RANGES_A_CORE
        return self.clean() * self.workers / (self.workers - lost) + waiting


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = {"terabytes": 40, "workers": 800, "cores": 4, "memory-gb": 16, "disk-mb": 500, "network-gbit": 10}
    for name, default in (defaults | {"levels": 2}).items():
        parser.add_argument(f"--{name}", type=float, default=default, help="(%(default)s)")
    it = parser.parse_args()
    sizes = it.memory_gb * 1e9, it.disk_mb * 1e6, it.network_gbit * 1e9 / 8
    night = Night(it.terabytes * 1e12 / INPUT_BYTES, it.workers, it.cores, *sizes, it.levels)
    _, first, distinct, group = night.phases()
    print(f"map and merges {first:.0f} s, distinct {distinct:.0f} s, group {group:.0f} s")
    print(f"a clean night {night.clean():.0f} s, and one that loses 1% {night.bad(it.workers / 100):.0f} s")


if __name__ == "__main__":
    main()
