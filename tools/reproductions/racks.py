"""The disk space that repair takes while racks are away, and after their return."""

import contextlib
import shutil
import signal
import time

from fixtures.filling import part
from fixtures.services import tmpfs
from harness import case, expect, main, ok, wait
from steps import eventually, holders, last_line, machines, start, tables, wait_until_down

WORKERS = 12
RACKS = [f"rack{n // 3}" for n in range(WORKERS)]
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


@contextlib.contextmanager
def four_racks(place, table_count=1):
    """Four racks of three machines, in which 96 files take three quarters of the room for replicas."""
    with small_disks(place, RACKS) as cluster:
        for number in range(table_count):
            ok(cluster.call("scans", "save", f"t{number}", "--rows", 3_600_000 // table_count, "--rows-per-file", 37_500))
        wait(lambda: {it["copies"] for it in tables(cluster).values()} == {3}, "three replicas")
        yield cluster


@contextlib.contextmanager
def rack_away(cluster):
    """Pauses a rack until repair has filled the others, and gives those. Afterwards it waits for the surplus replicas to go."""
    away = RACKS[(cluster.leader() + 3) % WORKERS]
    rack, others = ([n for n in range(WORKERS) if (RACKS[n] == away) == is_away] for is_away in (True, False))
    cluster.signal(signal.SIGSTOP, *rack)
    eventually(lambda: max(rooms(cluster, others)) < 1.5, 30)
    time.sleep(3)
    yield others
    cluster.signal(signal.SIGCONT, *rack)
    cluster.ready(seconds=120)
    eventually(lambda: max(map(len, holders(cluster, cluster.processes).values())) == 3, 30)


def failure_to_save(cluster):
    """Has a job save 7 MiB, and drops them again. Returns what went wrong, if anything did."""
    before = len(holders(cluster, cluster.processes))
    done = cluster.call("scans", "save", "new", "--rows", 250_000, "--rows-per-file", 25_000, timeout=300)
    if done.returncode != 0:
        return f"exit {done.returncode}, with these MiB of room: {rooms(cluster)}: {last_line(done)}"
    ok(cluster.call("table", "drop", "new"))
    eventually(lambda: len(holders(cluster, cluster.processes)) <= before, 20)


@case
def a_rack_that_returns_takes_back_the_replicas_of_small_tables(folder):
    """One rack of four is paused for 20 s. Once it is back, the cluster can save again, however many tables its files are in.

    Bug: 2492
    """

    def failure(name, table_count):
        with four_racks(part(folder, name), table_count) as cluster:
            assert not (before := failure_to_save(cluster)), before
            with rack_away(cluster):
                pass
            eventually(lambda: sum(room > 2 for room in rooms(cluster)) > 6, 30)
            return failure_to_save(cluster)

    assert not (control := failure("one", 1)), control
    expect(not (found := failure("eight", 8)), f"half a minute after the rack's return, a save of 7 MiB gave {found}")


@case
def a_file_that_lacks_a_replica_does_not_keep_the_disks_uneven(folder):
    """A machine dies while a rack is away. Once the rack is back, the table gets its three replicas, and the cluster can save again.

    Bug: 2493
    """

    def lose_one(cluster, others):
        """Kills the machine that shares the most files with the rack."""
        shared = [it for it in holders(cluster, range(WORKERS)).values() if len(it) == 3 and it - set(others)]
        cluster.kill(victim := max(set(others) - {cluster.leader()}, key=lambda n: sum(n in it for it in shared)))
        wait_until_down(cluster, victim)

    def failure(name, dies_early):
        with four_racks(part(folder, name)) as cluster:
            with rack_away(cluster) as others:
                if dies_early:
                    lose_one(cluster, others)
            if not dies_early:
                eventually(lambda: sum(room > 2 for room in rooms(cluster)) > 6, 30)
                time.sleep(5)
                lose_one(cluster, others)
            eventually(lambda: tables(cluster)["t0"]["copies"] == 3, 40)
            unsaved, copies = failure_to_save(cluster), tables(cluster)["t0"]["copies"]
            return (unsaved or copies < 3) and f"{rooms(cluster)} the table has {copies} replicas, and a save of 7 MiB gave {unsaved or 'exit 0'}"

    assert not (control := failure("late", False)), control
    expect(not (found := failure("early", True)), f"over 40 s after the rack's return, {found}")


@case
def repair_leaves_room_for_new_saves(folder):
    """While one rack of four is away, a small save succeeds, since nine machines in three domains had room for it when the rack left.

    Bug: 2400
    """
    with four_racks(part(folder, "at-once")) as cluster:
        cluster.kill(*(rack := [n for n in range(WORKERS) if RACKS[n] == RACKS[(cluster.leader() + 3) % WORKERS]]))
        wait_until_down(cluster, *rack)
        assert not (control := failure_to_save(cluster)), control
    with four_racks(part(folder, "later")) as cluster, rack_away(cluster):
        found = failure_to_save(cluster)
    expect(not found, f"after repair, a save of 7 MiB gave {found}")


if __name__ == "__main__":
    main()
