"""Disks that fail their reads, or are very slow."""

import contextlib
import time

from fixtures.filling import part
from fixtures.services import tmpfs
from harness import case, expect, main, ok, sh, wait
from steps import eventually, holders, machines, replicas, start, tables

WORKERS = 12
# Replicas leave 16 MiB of each disk free, so they may take 32 MiB.
DISK_MIB, RESERVE_MIB = 48, 16


@contextlib.contextmanager
def small_disks(place, domains=None, workers=WORKERS):
    with contextlib.ExitStack() as stack:
        for n in range(workers):
            stack.enter_context(tmpfs(place / f"n{n}", f"{DISK_MIB}m"))
        start(cluster := stack.enter_context(machines(place, workers, domains=domains)))
        cluster.ready(seconds=120)
        yield cluster


FAULTY_DISK = r"""
    #include <errno.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static int has(const char *fault, int fd) {
        char link[64], path[4096] = "";
        sprintf(link, "/proc/self/fd/%d", fd);
        return access(fault, F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "/files/") || strstr(path, "/runs/"));
    }
    static ssize_t transfer(long call, const char *fault, int fd, const void *buffer, size_t count, off_t offset) {
        if (has(PLACE "/slow", fd)) usleep(20000 + 20 * count);
        if (has(fault, fd)) return errno = EIO, -1;
        return syscall(call, fd, buffer, count, offset);
    }
    ssize_t pread64(int fd, void *to, size_t count, off_t at) { return transfer(SYS_pread64, PLACE "/no-reads", fd, to, count, at); }
    ssize_t pwrite64(int fd, const void *from, size_t count, off_t at) { return transfer(SYS_pwrite64, PLACE "/no-writes", fd, from, count, at); }
"""


@contextlib.contextmanager
def one_faulty_disk(place):
    """Six machines, and the number of one whose disk obeys the files `slow`, `no-reads` and `no-writes` in this folder."""
    (place / "disk.c").write_text(FAULTY_DISK)
    sh(f"cc -shared -fPIC -DPLACE='\"{place}\"' -o {place}/disk.so {place}/disk.c")
    with small_disks(place, workers=6) as cluster:
        cluster.kill(faulty := (cluster.leader() + 1) % 6)
        cluster.start(faulty, flags=["--runtime-dir", cluster.markers / str(faulty)], env={"LD_PRELOAD": str(place / "disk.so")})
        time.sleep(1)
        cluster.ready()
        yield cluster, faulty


@case
def a_disk_that_cannot_read_what_it_writes_stops_counting_as_a_holder(folder):
    """A disk fails every read of a table file. Within a minute its replicas are made elsewhere, or `table list` stops counting them.

    Bug: 2495
    """

    def failure(name, *faults):
        with one_faulty_disk(place := part(folder, name)) as (cluster, faulty):
            ok(cluster.call("scans", "save", "scans", "--rows", 500_000, "--rows-per-file", 20_000))
            wait(lambda: tables(cluster)["scans"]["copies"] == 3 and replicas(cluster, faulty), "three replicas")
            for fault in faults:
                (place / fault).touch()
            def readable():
                return min(map(len, holders(cluster, set(range(6)) - {faulty}).values()))
            eventually(lambda: readable() == 3, 75)
            listed, fetches = min(tables(cluster)["scans"]["copies"] for _ in range(5)), (place / f"n{faulty}.log").read_text().count("fetched a")
            return listed > readable() and f"`table list` says {listed}, some files have {readable()} readable copies, and the worker has fetched {fetches}"

    assert not (control := failure("both", "no-reads", "no-writes")), control
    expect(not (found := failure("reads", "no-reads")), f"after 75 s, {found}")


if __name__ == "__main__":
    main()
