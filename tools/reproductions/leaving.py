"""Drains, removals, repair and full disks while the members change."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

from fixtures import filling, services
from fixtures.filling import fill, noise
from fixtures.joining import part, remove_while_paused, small_disks, wide_file
from fixtures.services import parquet
from harness import case, expect, local_cluster, main, ok, options, sh, tidewater, wait
from steps import (
    background,
    counts_its_rows,
    disks,
    eventually,
    flip_a_bit,
    holders,
    last_line,
    machines,
    numbers,
    replicas,
    slow_log,
    small_table,
    start,
    tables,
    wait_until_down,
)


@case
def a_cluster_survives_the_loss_of_its_leader_as_a_drain_ends(folder):
    """Once a drained worker has exited, two of the three members that are left elect a leader.

    Bug: 807
    """
    def drain(folder, delay):
        with machines(folder, 4) as cluster:
            for n in range(4):
                (cluster.markers / str(n)).mkdir(mode=0o700)
                cluster.start(n, flags=["--runtime-dir", cluster.markers / str(n)], env=slow_log(part(folder, f"disk{n}")))
            cluster.ready()
            small_table(cluster)
            leader = cluster.leader()
            drained, *others = [n for n in range(4) if n != leader]
            for n in leader, drained:
                (folder / f"disk{n}/slow").touch()
            ok(cluster.call("cluster", "drain", cluster.status()[drained]["id"]))
            wait(lambda: set(cluster.status()) == {leader, *others}, "the drained worker to leave `cluster status`")
            time.sleep(delay)
            cluster.block([link for n in others for link in [(leader, n), (n, leader)]])
            eventually(lambda: cluster.processes[drained].poll() is not None, 6)
            cluster.kill(leader)
            return cluster.processes[drained].poll(), *counts_its_rows(cluster, 25)

    _, has_answered, detail = drain(part(folder, "later"), 4)
    assert has_answered, detail
    code, has_answered, detail = drain(part(folder, "at-once"), 0.1)
    expect(has_answered, f"the drained worker exited with {code}, and two of the three members are up, so a query should succeed: {detail!r}")


@case
def a_drain_that_is_accepted_during_a_save_ends(folder):
    """A drain that begins while a table is being saved is refused, or ends.

    Bug: 809
    """
    def drain(folder, is_during):
        with machines(folder, 4, "--network-rate", "1MB", domains=["a", "a", "b", "c"]) as cluster:
            start(cluster)
            cluster.ready()
            worker = cluster.status()[3]["id"]
            with background(cluster, "scans", "save", "t", "--rows", 300_000, "--rows-per-file", 5000) as client:
                wait(lambda: len(replicas(cluster, 3)) > 6 if is_during else client.poll() is not None, "the save")
                code = cluster.call("cluster", "drain", worker).returncode
                client.communicate()
            return code, code != 0 or eventually(lambda: cluster.processes[3].poll() is not None, 30)

    assert drain(part(folder, "after"), False) == (3, True)
    _, has_ended = drain(part(folder, "during"), True)
    expect(has_ended, "the drain was accepted, so it should end, and 30 s after the save the worker is still draining")


@case
def a_drain_ends_although_one_link_between_followers_is_broken(folder):
    """A drain ends once the others have verified their replicas, although the worker cannot reach one of them.

    Bug: 810
    """
    def drain(folder, is_cut):
        with machines(folder, 4) as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("scans", "save", "t", "--rows", 800, "--rows-per-file", 100))
            leader = cluster.leader()
            leaving, other, third = [n for n in range(4) if n != leader]
            if is_cut:
                cluster.block([(leaving, other), (other, leaving)])
            if cluster.call("cluster", "drain", cluster.status()[leaving]["id"]).returncode == 3 and is_cut:
                return True, "it was refused"
            has_ended = eventually(lambda: cluster.processes[leaving].poll() == 0, 60)
            copies = min(map(len, holders(cluster, [leader, other, third]).values()))
            cluster.heal()
            wait(lambda: cluster.processes[leaving].poll() == 0, "the drain to end with whole links", 90)
            return has_ended, f"the others have {copies} replicas of every file"

    assert drain(filling.part(folder, "whole"), False)[0]
    has_ended, detail = drain(filling.part(folder, "cut"), True)
    expect(has_ended, f"a drain of 8 small files should end in seconds. It had not after 60 s, although {detail}. It ended once the link was back")


@case
def a_worker_that_cannot_hold_the_catalog_joins_or_is_refused(folder):
    """A new worker with less memory than the members comes up, or exits with the reason.

    Bug: 811
    """
    with machines(folder, 5, memory="512MiB") as cluster:
        cluster.peers = [cluster.addresses[:3]] * 5
        start(cluster, 0, 1, 2)
        cluster.found(0, 1, 2)
        small_table(cluster)
        path = wide_file(folder, 1000)
        for n in range(40):
            ok(cluster.call("table", "put", f"wide{n}", path))
        start(cluster, 3)
        cluster.ready()
        ok(cluster.call("run", "INSERT INTO t VALUES (1, 1)"))
        start(cluster, 4, memory="64MiB")
        def state():
            return cluster.status().get(4, {}).get("state")
        has_ended = eventually(lambda: cluster.processes[4].poll() or state() == "up", 25)
        insert = cluster.call("run", "INSERT INTO t VALUES (1, 1)")
        expect(has_ended, f"after 25 s the new worker should be up or have exited. It runs and is shown as {state()}, and an INSERT "
               f"exits with {insert.returncode}: {last_line(insert)}")


@case
def a_removed_worker_rejoins_although_its_program_was_installed_again(folder):
    """A removed worker that returns joins under a new id, although its program's file has been replaced meanwhile.

    Bug: 812
    """
    with machines(folder, 4) as cluster:
        def rejoins():
            remove_while_paused(cluster, 3)
            cluster.signal(signal.SIGCONT, 3)
            return eventually(lambda: cluster.status().get(3, {}).get("state") == "up", 15)

        sh(f"install {options.binary} {folder}/tidewater")
        start(cluster, binary=folder / "tidewater")
        cluster.ready()
        assert rejoins()
        sh(f"install {options.binary} {folder}/tidewater")
        expect(rejoins(), f"it should join again, and exited with {cluster.processes[3].poll()}: "
               f"{(folder / 'n3.log').read_text().splitlines()[-1]}")


@case
def repair_gets_past_two_workers_that_cannot_store_a_replica(folder):
    """A dead worker's replicas are replaced on a healthy worker, although two others are out of inodes.

    Bug: 813
    """
    def repair(folder, faulty):
        with small_disks(folder, faulty, "size=1g,nr_inodes=400"), machines(folder, 6) as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("scans", "save", "t", "--rows", 12_000, "--rows-per-file", 100))
            time.sleep(2)
            for n in faulty:
                subprocess.run("seq 400 | xargs touch", shell=True, cwd=part(cluster.data(n), ".other"), capture_output=True)
            cluster.kill(0)
            def short():
                return sum(len(found) < 3 for found in holders(cluster, range(1, 6)).values())
            eventually(lambda: not short(), 60)
            return short()

    assert repair(part(folder, "one"), [1]) == 0
    short = repair(part(folder, "two"), [1, 2])
    expect(short == 0, f"60 s after a death every file should have three replicas, since a healthy worker has room, and {short} have two")


@case
def a_restart_does_not_shorten_the_wait_for_a_stopped_member(folder):
    """A member that got SIGTERM, and that nothing has replaced, is still a member after 16 s.

    Bug: 814
    """
    def stays(cluster):
        n = next(n for n in range(4) if n != cluster.leader())
        cluster.signal(signal.SIGTERM, n)
        cluster.processes[n].wait()
        is_removed = eventually(lambda: set(cluster.status()) == set(range(4)) - {n}, 16)
        start(cluster, n)
        cluster.ready()
        return not is_removed

    with machines(folder, 4) as cluster:
        cluster.peers = [cluster.addresses[:3]] * 4
        start(cluster, 0, 1, 2)
        cluster.found(0, 1, 2)
        start(cluster, 3)
        cluster.ready()
        small_table(cluster)
        time.sleep(62)  # A join replaces nobody once it is a minute old.
        assert stays(cluster)
        for n in range(4):
            cluster.signal(signal.SIGTERM, n)
            cluster.processes[n].wait()
            start(cluster, n)
            cluster.ready()
        expect(stays(cluster), "after a rolling restart, a stopped member should stay for 5 minutes, and was removed within 16 s")


@case
def a_removal_that_failed_does_not_later_remove_a_live_worker(folder):
    """A member that `cluster remove` could not remove, and that has since come back, is still a member after another worker joins.

    Bug: 815
    """
    def ids(folder, removes):
        with machines(folder, 4) as cluster:
            start(cluster, 0, 1, 2)
            cluster.found(0, 1, 2)
            cluster.ready()
            small_table(cluster)
            env = slow_log(folder, 5)
            (folder / "slow").touch()
            cluster.start(3, flags=["--runtime-dir", filling.part(cluster.markers, "3")], env=env)
            wait(lambda: 3 in cluster.status(), "the fourth worker to be admitted")
            cluster.kill(3)
            member = (cluster.leader() + 1) % 3
            cluster.kill(member)
            wait_until_down(cluster, member)
            code = removes and cluster.call("cluster", "remove", cluster.status()[member]["id"], "--leader-timeout", "5s").returncode
            start(cluster, member)
            cluster.ready(member)
            time.sleep(5)
            before = cluster.status()[member]["id"]
            start(cluster, 3)
            cluster.ready()
            time.sleep(3)
            return code, before, cluster.status().get(member, {}).get("id")

    _, before, after = ids(filling.part(folder, "left"), False)
    assert before == after, (before, after)
    code, before, after = ids(filling.part(folder, "removed"), True)
    expect(before == after, f"`cluster remove` exited with {code}, and {before} was then up for 5 s, so it should stay. "
           f"It was removed when another worker joined, and its address now has {after}")


@case
def the_scrub_reaches_the_last_file_of_a_worker_that_restarts(folder):
    """A corrupt replica is replaced once its worker has run for three passes of the scrub, although no single run lasted for one.

    Bug: 816
    """
    source = filling.part(folder, "input")
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        for n in range(10):
            ok(cluster.call("table", "put", f"t{n}", noise(source / f"{n}.parquet", 500_000)))
        wait(lambda: all(table["copies"] == 3 for table in tables(cluster).values()), "three replicas")
        cluster.kill(0, 1, 2)
        files = sorted(replicas(cluster, 0))
        damaged = {0: files[-2], 1: files[-1]}
        for n, file in damaged.items():
            flip_a_bit(replicas(cluster, n)[file], 0.5)

        def is_replaced(n):
            with contextlib.suppress(KeyError, OSError):
                return replicas(cluster, n)[damaged[n]].read_bytes() == replicas(cluster, 2)[damaged[n]].read_bytes()

        # A pass takes 10 s, and starts after 20 s. Worker 0 keeps running.
        start(cluster)
        for _ in range(5):
            time.sleep(26)
            cluster.signal(signal.SIGTERM, 1)
            cluster.processes[1].wait()
            start(cluster, 1)
        assert is_replaced(0)
        expect(eventually(lambda: is_replaced(1), 5), "the replica should be replaced within 50 s. It is still corrupt after 130 s, "
               "in which the scrub read for as long as three passes")


@case
def workers_restart_on_full_disks_so_that_a_table_can_be_dropped(folder):
    """A cluster whose disks another program has filled can drop a table after a restart, as it can without one.

    Bug: 817
    """
    def drop(folder, restarts):
        with disks(folder, range(3), 64), machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("scans", "save", "t", "--rows", 200_000))
            if restarts:
                cluster.signal(signal.SIGTERM, 0, 1, 2)
                wait(lambda: all(process.poll() is not None for process in cluster.processes.values()), "the workers to exit")
            for n in range(3):
                sh(f"sync -f {cluster.data(n)}")
                fill(cluster.data(n) / ".filler")
            if restarts:
                start(cluster)
            done = cluster.call("run", "DROP TABLE t", "--leader-timeout", "15s")
            return done.returncode, (folder / "n0.log").read_text().splitlines()[-1].replace(str(folder), "")

    code, line = drop(filling.part(folder, "running"), False)
    assert code == 0, line
    code, line = drop(filling.part(folder, "restarted"), True)
    expect(code == 0, f"DROP TABLE should exit with 0, and exits with {code}. A worker's log ends with: {line}")


@case
def a_second_drain_is_refused_if_the_others_lack_the_disk_for_both(folder):
    """Of two drains whose replicas do not fit together, one is refused, and the other ends.

    Bug: 818
    """
    def drain(folder, waits):
        with small_disks(folder, range(5), "size=47m"), machines(folder, 5) as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("scans", "save", "t", "--rows", 1_200_000, "--rows-per-file", 20_000))
            time.sleep(3)
            accepted = []
            def running():
                return [n for n in accepted if cluster.processes[n].poll() is None]
            for n, worker in [(n, cluster.status()[n]["id"]) for n in (3, 4)]:
                if cluster.call("cluster", "drain", worker).returncode == 0:
                    accepted.append(n)
                if waits:
                    wait(lambda: not running(), "the drain")
                    time.sleep(2)
            eventually(lambda: not running(), 30)
            return len(accepted), len(running())

    assert drain(part(folder, "in-turn"), True) == (1, 0)
    accepted, running = drain(part(folder, "together"), False)
    expect(running == 0, f"expected one drain to be refused and one to end: {accepted} were accepted, and {running} had not ended after 30 s")


@case
def two_dead_members_of_five_are_removed_although_a_table_has_four_replicas(folder):
    """Of five members, two that have died are removed, so that the other three survive the loss of one more.

    Bug: 819
    """
    def members(folder, replicas):
        with machines(folder, 5) as cluster:
            start(cluster)
            cluster.ready()
            for n in range(8):
                ok(cluster.call("table", "put", f"t{n}", parquet(folder / "t.parquet", n=[1]), "--replicas", replicas))
            cluster.kill(*[n for n in range(5) if n != cluster.leader()][:2])
            eventually(lambda: len(cluster.status()) == 3, 100)
            return len(cluster.status())

    assert members(services.part(folder, "three"), 3) == 3
    found = members(services.part(folder, "four"), 4)
    expect(found == 3, f"expected 3 members a minute after the deaths, and there are {found} after 100 s")


@case
def a_removed_worker_exits_on_sigterm(folder):
    """A worker exits within its grace after SIGTERM, although it then learns that it was removed.

    Bug: 822
    """
    with machines(folder, 4, "--grace", "2s") as cluster:
        def stops():
            cluster.signal(signal.SIGTERM, 3)
            cluster.signal(signal.SIGCONT, 3)
            return eventually(lambda: cluster.processes[3].poll() is not None, 12)

        start(cluster)
        cluster.ready()
        small_table(cluster)
        cluster.signal(signal.SIGSTOP, 3)
        time.sleep(5)
        assert stops()
        start(cluster, 3)
        cluster.ready()
        remove_while_paused(cluster, 3)
        has_stopped = stops()
        worker = cluster.status().get(3, {})
        expect(has_stopped, f"it should exit within 3 s of SIGTERM, and after 12 s it is {worker.get('state')} as {worker.get('id')}")


@case
def a_local_cluster_starts_again_after_a_running_workers_folder_was_lost(folder):
    """`cluster up` starts a cluster with its tables, although one worker's folder was deleted while that worker ran.

    Bug: 823
    """
    with local_cluster(folder) as cluster:
        def lose_a_folder(is_queried):
            ok(tidewater("cluster", "down", *cluster))
            ok(tidewater("cluster", "up", *cluster))
            shutil.rmtree(folder / "cluster/workers/2")
            if is_queried:
                ok(tidewater("run", "SELECT sum(weight_g) FROM t", "--split-size", "64KiB", *cluster))
            ok(tidewater("cluster", "down", *cluster))
            return tidewater("cluster", "up", *cluster)

        ok(tidewater("scans", "save", "t", "--rows", 200_000, "--rows-per-file", 2000, *cluster))
        ok(lose_a_folder(False))
        time.sleep(5)
        done = lose_a_folder(True)
        expect(done.returncode == 0, f"`cluster up` should exit with 0, and exited with {done.returncode}: {done.stderr.strip()[-150:]}")


@case
def a_local_worker_that_the_operator_removed_stays_removed(folder):
    """After `cluster remove` has succeeded, `cluster up` does not start that worker again.

    Bug: 824
    """
    with local_cluster(folder, workers=6) as cluster:
        def status():
            return {worker["id"]: worker for worker in json.loads(tidewater("cluster", "status", "--json", *cluster).stdout)["workers"]}
        before = status()
        os.kill(before["w6"]["pid"], signal.SIGKILL)
        wait(lambda: tidewater("cluster", "remove", "w6", *cluster).returncode == 0, "the removal")
        ok(tidewater("cluster", "up", *cluster))
        assert len(status()) == 5
        for worker in "w4", "w5":
            os.kill(before[worker]["pid"], signal.SIGKILL)
        wait(lambda: len(status()) == 3, "the cluster to remove the dead", 100)
        for worker in "w4", "w5":
            ok(tidewater("cluster", "remove", worker, *cluster))
        ok(tidewater("cluster", "up", *cluster))
        expect(len(status()) == 3, f"expected 3 workers, and there are {sorted(status())}")


@case
def a_reader_keeps_no_versions_that_came_after_its_own(folder):
    """While one client reads a table slowly, the files that 12 UPDATEs write and replace again are deleted.

    Bug: 825
    """
    with machines(folder, 3) as cluster:
        def versions_kept(name, change):
            def size():
                return sum(path.stat().st_size for path in replicas(cluster, 0).values())
            others = size()
            ok(cluster.call("table", "put", name, numbers(folder / "numbers.csv", 100_000)))
            one = size() - others
            with background(cluster, "run", f"SELECT * FROM {name}", "--format", "csv") as reader:
                reader.stdout.readline()
                for _ in range(12):
                    ok(cluster.call("run", change))
                time.sleep(20)
                kept = (size() - others) / one
                reader.communicate()
            time.sleep(5)
            return kept

        start(cluster)
        cluster.ready()
        kept = versions_kept("s", "CREATE OR REPLACE TABLE s AS SELECT k, v + 1 AS v FROM s")
        assert kept < 5, kept
        kept = versions_kept("t", "UPDATE t SET v = v + 1")
        expect(kept < 5, f"20 s after the last change a disk should have about 2 versions of the table, and has {kept:.1f}")


@case
def a_new_worker_gets_its_share_of_every_table_in_uneven_racks(folder):
    """A second worker in a small rack takes over replicas of each of three tables.

    Bug: 826
    """
    with machines(folder, 8, domains=list("aaaaabcb")) as cluster:
        cluster.peers = [cluster.addresses[:7]] * 8
        start(cluster, *range(7))
        cluster.found(*range(7))
        files = {}
        for name in "t1", "t2", "t3":
            others = set(replicas(cluster, 6))
            ok(cluster.call("scans", "save", name, "--rows", 6000, "--rows-per-file", 100))
            files[name] = set(replicas(cluster, 6)) - others
        start(cluster, 7)
        cluster.ready()
        def taken():
            return {name: len(own & set(replicas(cluster, 7))) for name, own in files.items()}
        wait(lambda: taken()["t1"] > 10, "the first table to be rebalanced")
        expect(eventually(lambda: min(taken().values()) > 10, 30), f"it should hold about 22 files of each table, and holds {taken()}")


@case
def optimize_merges_small_files_that_have_different_holders(folder):
    """OPTIMIZE leaves one file of a cluster table of twelve rows.

    Bug: 827
    """
    def files(folder, workers):
        with local_cluster(folder, workers=workers) as cluster:
            inserts = "".join(f"INSERT INTO t VALUES ({n}); " for n in range(11))
            ok(tidewater("run", f"CREATE TABLE t AS SELECT 0 AS a; {inserts} OPTIMIZE t", *cluster))
            return json.loads(ok(tidewater("table", "list", "--json", *cluster)).stdout)[0]["files"]

    assert files(services.part(folder, "three"), 3) == 1
    found = files(services.part(folder, "eight"), 8)
    expect(found == 1, f"expected 1 file, as on three workers, and {found} of the 12 are left")


@case
def an_upload_does_without_a_worker_whose_disk_is_nearly_full(folder):
    """`table put` succeeds while two of three workers have room, as it does if the third is quite full or dead.

    Bug: 828
    """
    with small_disks(folder, [2], "size=64m"), machines(folder, 3) as cluster:
        def put(free_mib):
            (filler := cluster.data(2) / ".other").unlink(missing_ok=True)
            sh(f"fallocate -l {shutil.disk_usage(cluster.data(2)).free - (free_mib << 20)} {filler}")
            time.sleep(3)
            return cluster.call("table", "put", "t", path)

        start(cluster)
        cluster.ready()
        path = numbers(folder / "numbers.csv", 600_000)
        ok(put(15))
        ok(cluster.call("run", "DROP TABLE t"))
        time.sleep(4)
        done = put(18)
        expect(done.returncode == 0, f"it should exit with 0, as with 3 MiB less room, and exited with {done.returncode}: {last_line(done)}")


@case
def optimize_makes_room_in_a_full_catalog(folder):
    """OPTIMIZE turns 300 files into a few, although the catalog has no room for a further one.

    Bug: 829
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        for name in "early", "t":
            ok(cluster.call("scans", "save", name, "--rows", 3000, "--rows-per-file", 10))
        ok(cluster.call("run", "OPTIMIZE early; CREATE TABLE s AS SELECT 1 AS a"))
        assert tables(cluster)["early"]["files"] < 30
        time.sleep(4)
        count = 0
        for columns in 1000, 100, 10, 1:
            path = wide_file(folder, columns)
            while cluster.call("table", "put", f"wide{count}", path).returncode == 0:
                count += 1
        wait(lambda: cluster.call("run", "INSERT INTO s VALUES (1)").returncode == 3, "an INSERT to be refused")
        done = cluster.call("run", "OPTIMIZE t")
        expect(done.returncode == 0, f"OPTIMIZE should exit with 0, and exited with {done.returncode}: {last_line(done)}")


@case
def commands_for_a_copy_of_a_local_cluster_do_not_reach_the_original(folder):
    """While a local cluster runs, a copy of its folder neither starts nor passes a DROP TABLE on to it.

    Bug: 907
    """
    copy = ["--cluster", folder / "copy"]
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 1 AS a", *cluster))
        ok(tidewater("cluster", "down", *cluster))
        sh(f"cp -a {folder}/cluster {folder}/copy")
        ok(tidewater("cluster", "up", *cluster))
        try:
            codes = [tidewater(*words, *copy).returncode for words in (["cluster", "up"], ["run", "DROP TABLE t"])]
            expect(codes == [3, 4], f"the start should be refused, and the DROP find no worker. They exited with {codes}")
            ok(tidewater("run", "SELECT * FROM t", *cluster))
            ok(tidewater("cluster", "down", *cluster))
            ok(tidewater("cluster", "up", *copy))
            ok(tidewater("run", "SELECT * FROM t", *copy))
            expect(tidewater("cluster", "up", *cluster).returncode == 3, "the original should not start beside the copy")
        finally:
            tidewater("cluster", "down", *copy)


if __name__ == "__main__":
    main()
