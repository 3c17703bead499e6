"""Replicas that are corrupt, misplaced, moving or out of reach. Some cases need loop devices or `debugfs`."""

import os
import signal
import subprocess
import time

from harness import Bug, Cluster, case, expect, main, ok, sh, wait
from steps import background, disks, eventually, flip_a_bit, holders, last_line, numbers, replicas, rows, spawn, tables, wait_until_down


def put_beside(cluster, leader, rows):
    """Saves a table of one file that the leader does not hold. Returns its name and its three holders."""
    workers = range(len(cluster.addresses))

    def files(n):
        return {path.name for path in (cluster.data(n) / "files").rglob("*") if path.is_file()}

    for table in (f"rows{n}" for n in range(40)):
        before = [files(n) for n in workers]
        ok(cluster.call("table", "put", table, rows))
        holders = [n for n in workers if files(n) - before[n]]
        if len(holders) == 3 and leader not in holders:
            return table, holders
    raise RuntimeError("the leader holds a replica of every table")


def isolate(cluster, workers):
    """Cuts these workers off from all others, but not from clients, until they are shown as down."""
    cluster.block([link for n in workers for other in range(len(cluster.addresses)) if other != n for link in ((n, other), (other, n))])
    wait_until_down(cluster, *workers)


def read_from_corrupt_unlisted_replicas(folder, are_holders_up):
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source, "--replicas", 2))
        [(file, listed)] = holders(cluster, range(5)).items()
        others = sorted(set(range(5)) - listed)
        time.sleep(2)
        cluster.kill(*range(5))
        for holder, other, fraction in zip(listed, others, (0.75, 0.6), strict=False):
            path = replicas(cluster, holder)[file]
            flip_a_bit(path.rename(cluster.data(other) / "files" / path.name), fraction)
        cluster.start(*others, *(listed if are_holders_up else []))
        cluster.ready()
        expect(eventually(lambda: any("replica is damaged" in (folder / f"n{n}.log").read_text() for n in others), 60), "no damage was found")
        values = [int(line.split(",")[1]) for line in source.read_text().split()[1:]]
        def job():
            return cluster.call("run", "SELECT min(v), max(v), sum(k) FROM t", "--format", "csv", timeout=20).stdout.split()[1:]
        expect(eventually(lambda: job() == [f"{min(values)},{max(values)},{sum(range(20_000))}"], 60), "no job can read the table")
        expect(eventually(lambda: tables(cluster)["t"]["copies"] == 2, 60), "the table is not repaired")


@case
def replicas_move_apart_when_their_workers_come_to_share_a_machine(folder):
    """After a worker has moved to another holder's machine, the loss of that one machine loses no saved table.

    See journal/bugs/replicas-in-one-failure-domain.md.
    """
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1000), "--replicas", 2))
        [(host, guest)] = holders(cluster, range(5)).values()
        cluster.kill(guest)
        cluster.domains[guest] = cluster.domains[host]
        cluster.start(guest)
        def is_back():
            return (worker := cluster.status().get(guest, {})).get("state") == "up" and worker["failure_domain"] == cluster.domains[host]
        # The cluster may refuse a worker whose failure domain has changed. It must then repair that worker's files.
        eventually(is_back, 30)
        others = [n for n in range(5) if n not in (host, guest)]
        eventually(lambda: holders(cluster, others), 40)
        time.sleep(2)
        listed = tables(cluster)["t"]["copies"]
        cluster.kill(host, guest)
        read = cluster.call("run", "SELECT * FROM t", "--format", "csv", timeout=60)
        expect(read.returncode == 0 and len(read.stdout.split()) == 1001,
               f"`table list` showed {listed} replicas, and the loss of one machine of four lost the table: {last_line(read)}")


@case
def the_last_intact_replica_is_not_removed_while_the_other_holder_is_down(folder):
    """`cluster remove` does not rely on a holder that is down, because its replica may be gone.

    See journal/bugs/remove-took-the-last-intact-replica.md.
    """
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1000), "--replicas", 2))
        [(file, (keeper, other))] = holders(cluster, range(5)).items()
        workers = wait(cluster.status, "the status")
        cluster.kill(keeper, other)
        replicas(cluster, other)[file].unlink()
        wait_until_down(cluster, keeper, other)
        done = cluster.call("cluster", "remove", workers[keeper]["id"])
        expect(done.returncode == 3 and "last intact replica" in done.stderr, f"the removal exits with {done.returncode}: {last_line(done)}")
        cluster.start(keeper)
        cluster.ready()
        ok(cluster.call("cluster", "remove", workers[other]["id"]))
        assert rows(cluster, "SELECT count(v) FROM t") == ["1000"]


@case
def a_replica_that_the_file_system_reports_as_corrupt_is_replaced(folder):
    """A replica is replaced when ext4 finds its inode corrupt, as it is when one of its pages fails its checksum.

    See journal/bugs/unreadable-replica-still-counts.md.
    """
    with disks(folder, [0], 200), Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1000)))
        [path] = replicas(cluster, 0).values()
        cluster.kill(0)
        wait(lambda: subprocess.run(["umount", cluster.data(0)], capture_output=True).returncode == 0, "the disk to be free")
        # This overwrites the header of the file's extent tree.
        sh(f"cd {folder} && debugfs -w -R 'set_inode_field files/{path.name} block[0] 1' disk0 && mount -o loop disk0 n0")
        cluster.start(0)
        cluster.ready()

        def error(path=path):
            try:
                path.read_bytes()
            except OSError as error:
                return error.strerror

        assert error(), "the file is still readable"
        # ext4 may not let the worker remove this file, so it is enough that the replica no longer counts.
        def is_replaced():
            return any(not error(other) for other in replicas(cluster, 0).values())
        def is_discounted():
            return tables(cluster)["t"]["copies"] < 3 and cluster.status().get(0, {}).get("state") == "up"
        def is_noticed():
            return is_replaced() or (is_discounted() and (time.sleep(3) or is_discounted()))
        expect(eventually(is_noticed, 85), f"after 85 s the replica still gives \"{error()}\", and `table list` shows 3 replicas")


@case
def replicas_with_different_bad_pages_repair_each_other(folder):
    """A file whose replicas each have one bad page, in different places, is read and repaired from the good pages.

    See journal/bugs/replicas-with-different-bad-pages.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 100_000), "--replicas", 2))
        query = "SELECT max(v), sum(k) FROM t"
        [(file, workers)] = holders(cluster, range(3)).items()
        answer = rows(cluster, query)
        original = replicas(cluster, min(workers))[file].read_bytes()
        for n, offset in zip(workers, (400_000, 420_000), strict=False):
            with open(replicas(cluster, n)[file], "r+b") as replica:
                os.pwrite(replica.fileno(), bytes([original[offset] ^ 1]), offset)
                os.fsync(replica.fileno())
        read = cluster.call("run", query, "--format", "csv", timeout=40)
        def whole():
            return sum(replicas(cluster, n)[file].read_bytes() == original for n in holders(cluster, range(3))[file])
        expect(eventually(lambda: whole() >= 2, 70),
               f"after 70 s {whole()} replicas are whole, and a query exited with {read.returncode}: {last_line(read)}")
        expect(read.returncode != 0 or read.stdout.split()[1:] == answer, "the query of the damaged replicas had a wrong answer")
        expect(rows(cluster, query) == answer, "the query of the repaired replicas had a wrong answer")


@case
def a_table_that_cannot_be_repaired_does_not_stop_the_repair_of_others(folder):
    """A lost replica is replaced when another failure domain has room, even if some older table cannot be repaired.

    See journal/bugs/repair-starved.md.
    """
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("scans", "save", "older", "--rows", 1100, "--rows-per-file", 1, "--replicas", 4))
        ok(cluster.call("scans", "save", "newer", "--rows", 20, "--rows-per-file", 1))
        cluster.kill(3)
        def copies():
            return tables(cluster)["newer"]["copies"]
        wait(lambda: copies() == 2, "the worker to be declared dead")
        if not eventually(lambda: copies() == 3, 60):
            ok(cluster.call("table", "drop", "older"))
            control = "it is repaired" if eventually(lambda: copies() == 3, 30) else "it is not repaired either"
            raise Bug(f"60 s after the loss, the newer table still has 2 replicas. Once the older one is dropped, {control}")


@case
def a_reader_follows_replicas_that_move(folder):
    """A reader that keeps its lease gets the whole table, also if its files move to other workers meanwhile.

    See journal/bugs/reader-fails-when-replicas-move.md.
    """
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1_000_000), "--replicas", 2))
        for _ in range(5):
            ok(cluster.call("run", "INSERT INTO t SELECT * FROM t LIMIT 1000000", "--replicas", 2))
        last = max((path.stat().st_mtime, file) for n in range(5) for file, path in replicas(cluster, n).items())[1]
        with background(cluster, "table", "show", "t", "--rows", 10_000_000, "--json") as reader:
            # The reader waits here, because its pipe is full.
            reader.stdout.read(1)
            for n in holders(cluster, range(5))[last]:
                ok(cluster.call("cluster", "drain", cluster.status()[n]["id"]))
                cluster.processes[n].wait(60)
            printed = 0
            while piece := reader.stdout.read(1 << 20):
                printed += piece.count("{")
            message = reader.communicate(timeout=100)[1]
        assert rows(cluster, "SELECT count(*) FROM t") == ["6000000"]
        expect(reader.returncode == 0, f"every file had its replicas throughout, and the reader exits with {reader.returncode}: {message.strip()[-200:]}")
        expect(printed == 6_000_000, f"the reader exits with 0, and has printed {printed} rows of 6000000")


@case
def holders_that_are_shown_as_down_make_up_for_each_others_bad_pages(folder):
    """A client reads a file if each page is intact on some holder that it can reach.

    See journal/bugs/read-skipped-a-living-holder.md.
    """
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source, "--replicas", 2))
        [(file, both)] = holders(cluster, range(5)).items()
        isolate(cluster, both)
        for page, n in enumerate(both):
            with open(replicas(cluster, n)[file], "r+b", buffering=0) as replica:
                offset = os.fstat(replica.fileno()).st_size * 3 // 4 + page * 4096
                os.pwrite(replica.fileno(), bytes([os.pread(replica.fileno(), 1, offset)[0] ^ 4]), offset)
                os.fsync(replica.fileno())
        done = cluster.call("run", "SELECT * FROM t", "--format", "csv")
        expect(done.returncode == 0, f"each page is intact on one of two holders, and the read exits with {done.returncode}: {last_line(done)}")
        expect(sorted(done.stdout.split()) == sorted(source.read_text().split()), "the rows differ")


@case
def a_reader_follows_replicas_to_workers_that_are_shown_as_down(folder):
    """A reader gets a file that has moved, although its new holders are cut off from the leader.

    See journal/bugs/read-skipped-a-living-holder.md.
    """
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1_000_000), "--replicas", 2))
        for _ in range(2):
            ok(cluster.call("run", "INSERT INTO t SELECT * FROM t LIMIT 1000000", "--replicas", 2))
        last = max((path.stat().st_mtime, file) for n in range(7) for file, path in replicas(cluster, n).items())[1]
        # A file that is being moved has a third replica for a moment.
        def two_holders(among):
            return wait(lambda: len(found := holders(cluster, among)[last]) == 2 and found, "two holders")
        with background(cluster, "table", "show", "t", "--rows", 10_000_000, "--json") as reader:
            # The reader waits here, because its pipe is full.
            reader.stdout.read(1)
            drained = two_holders(range(7))
            for n in drained:
                ok(cluster.call("cluster", "drain", cluster.status()[n]["id"]))
                cluster.processes[n].wait(60)
            isolate(cluster, two_holders(set(range(7)) - drained))
            # The reader learns of the deaths when it renews its lease.
            time.sleep(5)
            printed = 0
            while piece := reader.stdout.read(1 << 20):
                printed += piece.count("{")
            message = reader.communicate(timeout=100)[1]
        expect(reader.returncode == 0, f"the reader can reach both new holders, and exits with {reader.returncode}: {message.strip()[-200:]}")
        expect(printed == 3_000_000, f"the reader exits with 0, and has printed {printed} rows of 3000000")


@case
def a_returning_worker_keeps_the_last_intact_replica(folder):
    """A worker that was replaced while it was away does not delete its replica if all the listed ones are corrupt.

    See journal/bugs/surplus-replica-was-the-last-intact.md.
    """
    with Cluster(folder, 5) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source))
        [(file, (away, *_))] = holders(cluster, range(5)).items()
        others = [n for n in range(5) if n != away]
        cluster.kill(away)
        wait(lambda: len(holders(cluster, others)[file]) == 3 and tables(cluster)["t"]["copies"] == 3, "repair")
        # A restart puts off the scrub by 20 s.
        cluster.kill(*others)
        for n in holders(cluster, others)[file]:
            with open(replicas(cluster, n)[file], "r+b", buffering=0) as replica:
                offset = os.fstat(replica.fileno()).st_size * 3 // 4
                os.pwrite(replica.fileno(), bytes([os.pread(replica.fileno(), 1, offset)[0] ^ 4]), offset)
                os.fsync(replica.fileno())
        cluster.start()
        cluster.ready()
        # A read would reveal the damage, so the worker gets time to decide first.
        eventually(lambda: file not in replicas(cluster, away), 10)
        def read():
            return cluster.call("run", "SELECT * FROM t", "--format", "csv", timeout=60)
        expect(eventually(lambda: sorted(read().stdout.split()) == sorted(source.read_text().split()), 60),
               "the table cannot be read, and the worker that returned has " + ("kept" if file in replicas(cluster, away) else "deleted") + " its intact replica")
        def is_repaired():
            return len(found := holders(cluster, range(5))[file]) == 3 and tables(cluster)["t"]["copies"] == len(found)
        expect(eventually(is_repaired, 60), "the file does not return to three replicas")


@case
def unlisted_replicas_with_different_bad_pages_replace_dead_holders(folder):
    """See journal/bugs/corrupt-unlisted-replicas.md."""
    read_from_corrupt_unlisted_replicas(folder, are_holders_up=False)


@case
def unlisted_replicas_with_different_bad_pages_repair_empty_holders(folder):
    """See journal/bugs/corrupt-unlisted-replicas.md."""
    read_from_corrupt_unlisted_replicas(folder, are_holders_up=True)


@case
def a_read_tries_a_living_holder_that_is_shown_as_down(folder):
    """A client reads a table from a holder that it can reach, although that holder is cut off from the leader.

    See journal/bugs/read-skipped-a-living-holder.md.
    """
    (folder / "rows.csv").write_text("k,n\n1,10\n2,20\n")
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        table, holders = put_beside(cluster, leader, folder / "rows.csv")
        lost, *living = holders
        cluster.block([link for n in living for link in ((n, leader), (leader, n))])
        wait(lambda: all(cluster.status().get(n, {}).get("state") == "down" for n in living), "two deaths")
        cluster.kill(lost)
        done = cluster.call("run", f"SELECT * FROM {table}", "--format", "csv")
        expect(done.returncode == 0, f"the client can reach two holders, and exited with {done.returncode}: {done.stderr.strip()}")
        expect(sorted(done.stdout.split()[1:]) == ["1,10", "2,20"], f"the query returned {done.stdout!r}")


@case
def a_job_reads_from_holders_that_only_the_leader_cannot_reach(folder):
    """A job reads a table whose holders are alive and reach every worker but the leader (4.1).

    See journal/bugs/leader-cut-off-from-the-holders.md.
    """
    (folder / "rows.csv").write_text("k,n\n1,10\n2,20\n")
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        table, holders = put_beside(cluster, leader, folder / "rows.csv")
        # Repair would copy the file while its holders are only suspected.
        isolate(cluster, holders)
        for n in set(range(7)) - {leader}:
            rule = f"ip saddr {cluster.host(leader)} drop" if n in holders else "accept"
            cluster.inside(n, f'nft "flush chain t in; add rule t in {rule}"')
        for route in (), ("--deadline", "1h"):
            done = cluster.call("run", f"SELECT k, sum(n) FROM {table} GROUP BY k", "--format", "csv", *route)
            expect(done.returncode == 0 and "starts again" not in done.stderr,
                   f"only the leader's links are broken, and the query exited with {done.returncode}: {done.stderr.strip()[-250:]}")
            expect(sorted(done.stdout.split()[1:]) == ["1,10", "2,20"], f"the query returned {done.stdout!r}")


@case
def a_save_gets_its_third_replicas_although_a_worker_is_paused(folder):
    """One of six workers is silent for 2 s, and the writers go on without it. Every file is confirmed in three replicas (2.1).

    See journal/bugs/a-save-kept-two-replicas.md.
    """
    with Cluster(folder, 6, "--network-rate", "4MB") as cluster:
        cluster.start()
        cluster.ready()
        paused = (cluster.leader() + 1) % 6
        save = spawn(cluster, "scans", "save", "scans", "--rows", 3_000_000, "--rows-per-file", 100_000)
        wait(lambda: replicas(cluster, paused), "the first files")
        cluster.signal(signal.SIGSTOP, paused)
        time.sleep(2)
        cluster.signal(signal.SIGCONT, paused)
        said = save.communicate(timeout=200)[1]
        expect(save.returncode == 0 and " in 3 replicas" in said, said.strip()[-250:])


if __name__ == "__main__":
    main()
