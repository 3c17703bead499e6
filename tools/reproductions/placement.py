"""Where replicas go."""

import concurrent.futures
import contextlib
import os
import shutil
import time

from fixtures.filling import noise, part
from fixtures.services import tmpfs
from harness import case, expect, main, ok, sh, wait
from steps import eventually, holders, last_line, machines, replicas, rollup, start, wait_until_down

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


def rooms(cluster, workers=None):
    """The MiB that replicas may still take on each disk."""
    return [round(shutil.disk_usage(cluster.data(n)).free / 2**20 - RESERVE_MIB, 1) for n in workers or sorted(cluster.processes)]


def leave_room(cluster, workers, mib):
    for n in workers:
        with open(cluster.data(n) / "ballast", "ab") as file:
            os.posix_fallocate(file.fileno(), file.tell(), int((rooms(cluster, [n])[0] - mib) * 2**20))
    time.sleep(3)


@case
def an_upload_passes_over_workers_that_have_no_room_for_its_file(folder):
    """`table put` succeeds while four empty machines can take its file, although the other eight have room only for less.

    Bug: 2490
    """
    source = noise(folder / "in.parquet", 400_000)

    def failure(cluster, room_mib):
        leave_room(cluster, range(8), room_mib)
        for number in range(4):
            if (done := cluster.call("table", "put", f"t{number}", source)).returncode != 0:
                return f"exit {done.returncode}, with these MiB of room: {rooms(cluster)}: {last_line(done)}"

    with small_disks(folder) as cluster:
        nearly_full, quite_full = failure(cluster, 1.5), failure(cluster, -1)
    assert not quite_full, quite_full
    expect(not nearly_full, f"a file of 3.3 MiB was not stored: {nearly_full}")


@case
def a_small_job_saves_on_the_workers_that_have_room(folder):
    """A job saves 160 KiB on a full cluster to which four empty machines have been added, as `table put` does.

    Bug: 2494
    """
    source = noise(folder / "in.parquet", 20_000)
    with small_disks(folder, workers=28) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        def save(number):
            return cluster.call("run", f"SELECT v FROM s{number % 3}", "--save", f"t{number}", "--request-id", f"r{number}", timeout=300)

        for number in range(3):
            ok(cluster.call("table", "put", f"s{number}", source))
            ok(save(number + 3))
        leave_room(cluster, range(24), -0.1)
        ok(cluster.call("table", "put", "control", source))
        failures = [f"exit {done.returncode}: {last_line(done)}" for done in pool.map(save, range(3)) if done.returncode != 0]
        expect(not failures, f"{len(failures)} of 3 saves failed, with these MiB of room: {rooms(cluster)}: {failures[:1]}")


@case
def small_saves_are_spread_over_the_workers(folder):
    """Forty small results that jobs save one after another are spread over the disks, as forty small uploads are.

    Bug: 2491
    """
    source = noise(folder / "in.parquet", 60_000)

    def spread(name, save):
        with small_disks(part(folder, name)) as cluster:
            for number in range(40):
                ok(cluster.call(*save(f"t{number}")))
            time.sleep(5)
            held = [len(replicas(cluster, n)) for n in range(WORKERS)]
            return max(held) > 0.6 * len(holders(cluster, range(WORKERS))), f"the workers hold {held} replicas"

    is_uneven, uploads = spread("uploads", lambda name: ["table", "put", name, source])
    assert not is_uneven, uploads
    query = "SELECT v, count(*) AS n FROM s GROUP BY v"
    is_uneven, jobs = spread("jobs", lambda name: ["run", query, "--table", f"s={source}", "--save", name, "--request-id", name])
    expect(not is_uneven, f"after the jobs, {jobs}. After the uploads, {uploads}")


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
def a_last_replica_is_not_copied_to_a_slow_disk(folder):
    """A file that has one replica left gets a second within 15 s, although the cluster has a worker that is marked `slow`.

    Bug: 2496
    """

    def failure(name, is_slow):
        with one_faulty_disk(place := part(folder, name)) as (cluster, faulty):
            ok(cluster.call("scans", "save", "scans", "--rows", 1_800_000, "--rows-per-file", 25_000, "--replicas", 2))
            if is_slow:
                (place / "slow").touch()
                wait(lambda: ok(cluster.call("run", rollup())) and cluster.status()[faulty]["slow"], "the worker to be marked slow", 120)
            # Files whose only other replica is on the slow disk cannot be copied quickly.
            files = {file: it for file, it in holders(cluster, range(6)).items() if len(it) == 2 and faulty not in it}
            victim = max(set(range(6)) - {faulty, cluster.leader()}, key=lambda n: sum(n in it for it in files.values()))
            cluster.kill(victim)
            wait_until_down(cluster, victim)
            def alone():
                return sum(len(it) == 1 for file, it in holders(cluster, cluster.processes).items() if file in files)
            return not eventually(lambda: not alone(), 15) and f"{alone()} files have one replica, which is on a healthy disk"

    assert not (control := failure("healthy", False)), control
    expect(not (found := failure("slow-disk", True)), f"15 s after the death was declared, {found}")


if __name__ == "__main__":
    main()
