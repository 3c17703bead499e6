"""Small rented machines on this one: each worker has a throttled link, a throttled disk and a share of the cores.

The caller must be root, in network and mount namespaces of its own. A disk is a loop device over a file in memory, so
that this machine's real disk is not what is measured.
"""

import contextlib
import os
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import machine
from machine import Machines, sh

SECTOR_BYTES = 512
PERIOD_US = 25_000
# Within its quota, a machine goes before this one's other programs.
CPU_WEIGHT = 100
CGROUPS = Path("/sys/fs/cgroup")


class Resources(NamedTuple):
    """Bytes, or core-seconds. As limits, they are for each second."""

    link_in: float
    link_out: float
    disk_write: float
    disk_read: float
    cores: float


class Fleet:
    def __init__(self, machines: Machines, limits: Resources, stack: contextlib.ExitStack) -> None:
        self.machines, self.limits, self.stack = machines, limits, stack
        self.devices: list[str] = []

    def start(self, n: int, image: Path, disk_bytes: int, environment: dict[str, str]) -> None:
        for device, rate, run in [
            (f"m{n}", self.limits.link_in, sh),
            ("eth0", self.limits.link_out, lambda command: self.machines.inside(n, command)),
        ]:
            run(f"tc qdisc replace dev {device} root tbf rate {rate:.0f}bps burst 512kb latency 50ms")
        disk = self.machines.data(n)
        disk.mkdir()
        sh(f"truncate -s {disk_bytes} {image} && mkfs.ext4 -q -m 0 -O ^has_journal -T largefile4 -N 20000 {image}")
        sh(f"mount -o loop,discard {image} {disk} && rmdir {disk}/lost+found")
        self.stack.callback(sh, f"umount --lazy {disk}")
        self.devices.append(f"{os.major(disk.stat().st_dev)}:{os.minor(disk.stat().st_dev)}")
        groups = self.make_cgroups(n)
        self.machines.launch(n, [f"--runtime-dir={self.machines.folder}"], env=environment)
        for group in groups:
            for process in machine.process_tree(self.machines.processes[n].pid):
                (group / "cgroup.procs").write_text(str(process))
        self.stack.callback(self.machines.kill, n)

    def make_cgroups(self, n: int) -> set[Path]:
        name = f"tidewater-rented-{os.getpid()}-{n}"
        device, quota_us = self.devices[n], round(PERIOD_US * self.limits.cores)
        write, read = round(self.limits.disk_write), round(self.limits.disk_read)
        settings = {f"{name}/io.max": f"{device} wbps={write} rbps={read}", f"{name}/cpu.max": f"{quota_us} {PERIOD_US}"}
        settings[f"{name}/cpu.weight"] = str(100 * CPU_WEIGHT)
        if (CGROUPS / "blkio").is_dir():
            settings = {
                f"blkio/{name}/blkio.throttle.write_bps_device": f"{device} {write}",
                f"blkio/{name}/blkio.throttle.read_bps_device": f"{device} {read}",
                f"cpu/{name}/cpu.cfs_period_us": str(PERIOD_US),
                f"cpu/{name}/cpu.cfs_quota_us": str(quota_us),
                f"cpu/{name}/cpu.shares": str(1024 * CPU_WEIGHT),
            }
        groups = {(CGROUPS / file).parent for file in settings}
        for group in groups:
            group.mkdir()
            self.stack.callback(machine.remove_cgroup, group)
        for file, value in settings.items():
            (CGROUPS / file).write_text(value)
        return groups

    def lose(self, n: int) -> None:
        """A machine that has vanished sends no TCP resets, so the worker is paused and not killed."""
        self.machines.signal(signal.SIGSTOP, n)

    def used(self) -> list[Resources]:
        """Returns what each machine has used since it started."""
        lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()
        links = {fields[0]: fields for fields in map(str.split, lines)}
        each = []
        for n, device in enumerate(self.devices):
            disk = Path(f"/sys/dev/block/{device}/stat").read_text().split()
            written, read = int(disk[6]) * SECTOR_BYTES, int(disk[2]) * SECTOR_BYTES
            cpu_seconds = machine.cpu_seconds(self.machines.processes[n].pid)
            # These are the counters of the link's far end.
            each.append(Resources(int(links[f"m{n}"][9]), int(links[f"m{n}"][1]), written, read, cpu_seconds))
        return each


@contextlib.contextmanager
def running(machines: Machines, limits: Resources, disk_bytes: int, environment: dict[str, str]) -> Iterator[Fleet]:
    """Starts a worker with an empty disk on every machine, and founds the cluster."""
    with contextlib.ExitStack() as stack:
        machines.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rented-", dir="/dev/shm")))
        fleet = Fleet(machines, limits, stack)
        everyone = range(len(machines.addresses))
        for n in everyone:
            fleet.start(n, machines.folder / f"disk-{n}", disk_bytes, environment)
        machines.found(*everyone)
        yield fleet
