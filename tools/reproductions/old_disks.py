"""Saves, votes and `recover` when disks are old, damaged or empty."""

import os
import re
import shutil
import time

from fixtures import filling, joining, services
from fixtures.filling import noise
from fixtures.joining import part, read, two_splits
from fixtures.operating import rows
from fixtures.services import answer, old_binary, old_release, save
from harness import case, expect, main, ok, tidewater, wait
from steps import (
    background,
    counts_its_rows,
    eventually,
    flip_a_bit,
    holders,
    last_line,
    machines,
    replicas,
    small_table,
    start,
    tables,
    wait_until_down,
)


@case
def a_confirmed_upload_has_its_replicas_although_disks_were_restored_meanwhile(folder):
    """A `table put` that exits with 0 has all its files, although its holders came back with old disks, one at a time.

    Bug: 798
    """
    source = two_splits(part(folder, "input"))

    def upload(folder, restores):
        with machines(folder, 3, "--network-rate", "700KB") as cluster:
            start(cluster)
            cluster.ready()
            small_table(cluster)
            for n in range(3):
                cluster.kill(n)
                shutil.copytree(cluster.data(n), folder / f"backup{n}")
                start(cluster, n)
                cluster.ready()
            with background(cluster, "table", "put", "t", source) as client:
                wait(lambda: all(len(replicas(cluster, n)) > 1 for n in range(3)), "the upload's first file")
                time.sleep(0.5)
                for n in range(3):
                    cluster.kill(n)
                    shutil.rmtree(cluster.markers / str(n))
                    if restores:
                        shutil.rmtree(cluster.data(n))
                        os.rename(folder / f"backup{n}", cluster.data(n))
                    start(cluster, n)
                    time.sleep(1)
                    cluster.ready()
                assert restores or client.poll() is None, "the upload ended too early"
                client.communicate(timeout=120)
            query = cluster.call("run", "SELECT count(v % 2) AS n FROM t", "--format", "csv")
            return client.returncode, query, tables(cluster)["t"]["copies"]

    code, query, _ = upload(part(folder, "rebooted"), False)
    assert (code, query.stdout.split()[1:]) == (0, ["1002100"]), (code, query.stderr)
    code, query, copies = upload(part(folder, "restored"), True)
    wanted = ["1002100" if code == 0 else "1000"]
    expect(query.stdout.split()[1:] == wanted, f"`table put` exited with {code}, so t should have {wanted[0]} rows. It has {copies} "
           f"replicas, and a query exits with {query.returncode}: {last_line(query)}")


@case
def a_new_leader_does_not_count_replicas_that_a_restored_disk_has_lost(folder):
    """A `run --save` that exits with 0 survives the loss of one machine, although a disk was restored and the leader changed meanwhile.

    Bug: 799
    """
    source = filling.part(folder, "input")
    files = [noise(source / f"{n}.parquet", 1000) for n in range(24)] + [noise(source / "large.parquet", 1_000_000)]
    sql = " UNION ALL ".join(f"SELECT v FROM '{path}'" for path in files)

    def save(folder, restores):
        with machines(folder, 3, "--network-rate", "800KB", cores=2, memory="128MiB") as cluster:
            start(cluster)
            cluster.ready()
            small_table(cluster)
            for n in range(3):
                cluster.kill(n)
                shutil.copytree(cluster.data(n), folder / f"backup{n}")
                start(cluster, n)
                cluster.ready()
            time.sleep(1)
            leader = cluster.leader()
            rebooted, lost = (leader + 1) % 3, (leader + 2) % 3
            with background(cluster, "run", sql, "--save", "t", "--replicas", 2) as client:
                wait(lambda: len(holders(cluster, range(3))) >= len(files), "the small files of the result")
                time.sleep(0.5)
                cluster.kill(rebooted)
                shutil.rmtree(cluster.markers / str(rebooted))
                if restores:
                    shutil.rmtree(cluster.data(rebooted))
                    os.rename(folder / f"backup{rebooted}", cluster.data(rebooted))
                start(cluster, rebooted)
                time.sleep(1)
                cluster.ready()
                time.sleep(1)
                assert client.poll() is None, "the save ended too early"
                cluster.kill(leader)
                start(cluster, leader)
                client.communicate(timeout=120)
                cluster.kill(lost)
            query = cluster.call("run", "SELECT count(v % 2) AS n FROM t", "--format", "csv", "--time-limit", "40s")
            return client.returncode, query

    code, query = save(filling.part(folder, "rebooted"), False)
    assert (code, query.stdout.split()[1:]) == (0, ["1024000"]), (code, query.stderr)
    code, query = save(filling.part(folder, "restored"), True)
    wanted = ["1024000" if code == 0 else "1000"]
    expect(query.stdout.split()[1:] == wanted, f"the save exited with {code}, so t should have {wanted[0]} rows without one machine. "
           f"A query exits with {query.returncode}: {last_line(query)}")


@case
def the_advice_to_start_an_empty_worker_loses_no_confirmed_save(folder):
    """A restored member and one that was behind serve no old table, although an empty worker runs at the third's address.

    Bug: 800
    """
    def restore(folder, starts_empty):
        with machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            joining.save(cluster, "old")
            cluster.kill(1)
            shutil.copytree(cluster.data(1), folder / "backup")
            start(cluster, 1)
            time.sleep(1)
            cluster.ready()
            cluster.kill(2)
            joining.save(cluster, "new")
            cluster.kill(0, 1)
            shutil.rmtree(cluster.data(1))
            os.rename(folder / "backup", cluster.data(1))
            start(cluster, 1, 2)
            assert read(cluster, 3) is None
            values = []
            if starts_empty:
                os.rename(cluster.data(0), folder / "intact")
                start(cluster, 0)
                values.append(read(cluster, 20))
                time.sleep(2)
                cluster.kill(0)
                shutil.rmtree(cluster.data(0))
                os.rename(folder / "intact", cluster.data(0))
            start(cluster, 0)
            time.sleep(3)
            return [*values, read(cluster, 30)]

    assert restore(part(folder, "waits"), False) == ["new"]
    during, after = restore(part(folder, "advised"), True)
    expect(during != "old" and after == "new", f"the save of 'new' was confirmed. Beside the empty worker a reader got {during!r}, "
           f"and once the intact disk was back {after!r}")


@case
def a_log_that_was_cut_at_its_damage_is_not_trusted_at_the_next_start(folder):
    """A worker whose damaged log was cut short does not vote with it, although its second start has --trust-disk.

    Bug: 801
    """
    def restart(folder, starts):
        with machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            joining.save(cluster, "old")
            time.sleep(1)
            cluster.kill(2)
            log = cluster.data(1) / "log/log"
            length = log.stat().st_size
            joining.save(cluster, "new")
            cluster.kill(0, 1)
            flip_a_bit(log, (length + 20) / log.stat().st_size)
            start(cluster, 2)
            for flags in starts:
                if 1 in cluster.processes:
                    cluster.kill(1)
                cluster.start(1, flags=["--runtime-dir", cluster.markers / "1", *flags])
                during = read(cluster, 6)
            if cluster.processes[1].poll() is not None:
                start(cluster, 1)
            start(cluster, 0)
            time.sleep(3)
            return during, read(cluster, 30)

    assert restart(part(folder, "once"), [["--trust-disk"]]) == (None, "new")
    during, after = restart(part(folder, "twice"), [[], ["--trust-disk"]])
    expect(during != "old" and after == "new", f"the save of 'new' was confirmed. With two members up a reader got {during!r}, "
           f"and with all three {after!r}")


@case
def an_old_disk_does_not_vote_after_its_current_copy_was_trusted(folder):
    """A folder whose copy has run on another machine does not vote at once, although that copy was started with --trust-disk.

    Bug: 802
    """
    def fail_back(folder, flags):
        with machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            joining.save(cluster, "old")
            cluster.kill(0)
            shutil.copytree(cluster.data(0), folder / "first-machine")
            cluster.start(0, flags=["--runtime-dir", part(cluster.markers, "standby"), *flags])
            time.sleep(4)
            cluster.ready()
            cluster.kill(2)
            joining.save(cluster, "new")
            cluster.kill(0, 1)
            shutil.rmtree(cluster.data(0))
            os.rename(folder / "first-machine", cluster.data(0))
            start(cluster, 0, 2)
            during = read(cluster, 10)
            start(cluster, 1)
            time.sleep(3)
            return during, read(cluster, 30)

    assert fail_back(part(folder, "plain"), []) == (None, "new")
    during, after = fail_back(part(folder, "trusted"), ["--trust-disk"])
    expect(during != "old" and after == "new", f"the save of 'new' was confirmed. With two members up a reader got {during!r}, "
           f"and with all three {after!r}")


@case
def init_founds_no_second_cluster_while_members_are_off(folder):
    """`cluster init` on three empty workers does not found a cluster while two of their peers, which have one, are off.

    Bug: 803
    """
    def outage(folder, listed):
        with machines(folder, 5) as cluster:
            start(cluster)
            cluster.ready()
            ok(save(cluster, "old"))
            cluster.kill(*range(5))
            for n in range(3):
                os.rename(cluster.data(n), folder / f"volume{n}")
            start(cluster, 0, 1, 2)
            founding = tidewater("cluster", "init", "--cluster", ",".join(cluster.addresses[:listed]), "--leader-timeout", "12s")
            is_saved = founding.returncode == 0 and eventually(lambda: save(cluster, "new").returncode == 0, 10)
            cluster.kill(0, 1, 2)
            for n in range(3):
                shutil.rmtree(cluster.data(n))
                os.rename(folder / f"volume{n}", cluster.data(n))
            start(cluster)
            return "new" if is_saved else "old", services.read(cluster, 30)

    assert outage(services.part(folder, "all"), 5) == ("old", "old")
    confirmed, found = outage(services.part(folder, "three"), 3)
    expect(found == confirmed, f"the last confirmed save was {confirmed!r}, and with the volumes back a reader got {found!r}")


@case
def the_logs_of_a_rehearsal_do_not_vouch_for_a_later_recovery(folder):
    """`recover` from one folder of three does not claim every confirmed save because its output folder was used for a rehearsal.

    Bug: 804
    """
    with machines(folder, 3) as cluster:

        def recover(output, *workers):
            code = tidewater("recover", "--not-rolled-back", "--data", *map(cluster.data, workers), "--output", folder / output).returncode
            return code, code == 0 and rows(f"SELECT night FROM '{folder / output}/tables/totals'")

        def start_and_save(night, *down):
            start(cluster)
            cluster.ready()
            ok(cluster.call("run", f"SELECT {night} AS night", "--save", "totals"))
            time.sleep(2)
            cluster.kill(*down)

        start_and_save(1, 0, 1, 2)
        assert recover("rescued", 0, 1, 2) == (0, ["1"])
        start_and_save(2, 0)
        wait_until_down(cluster, 0)
        ok(cluster.call("run", "SELECT 3 AS night", "--save", "totals"))
        cluster.kill(1, 2)
        assert recover("unused", 0) == (1, False)
        code, found = recover("rescued", 0)
        expect(code in (1, 2), f"the last confirmed save has night 3, so expected exit code 1, and got {code} with the nights {found}")


@case
def recover_does_not_vouch_for_an_old_backup(folder):
    """`recover` does not exit with 0 and an old table when one of its folders is a backup.

    Bug: 805
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        ok(save(cluster, "old"))
        time.sleep(1)
        cluster.kill(1)
        shutil.copytree(cluster.data(1), folder / "backup")
        start(cluster, 1)
        time.sleep(1)
        cluster.ready()
        cluster.kill(2)
        ok(save(cluster, "new"))
        time.sleep(1)

    def recover(name, *folders):
        done = tidewater("recover", "--not-rolled-back", "--output", folder / name, *(word for it in folders for word in ("--data", it)))
        return done.returncode, done.returncode == 0 and answer("SELECT v FROM t", folder / name / "tables/t")

    assert recover("all", *map(cluster.data, range(3))) == (0, ["new"])
    code, found = recover("mixed", folder / "backup", cluster.data(2))
    expect(code != 0 or found == ["new"], f"the save of 'new' was confirmed, and `recover` exited with 0 and {found}")


@case
def a_backup_of_a_sole_member_of_the_previous_release_does_not_lead_alone(folder):
    """A folder from when a cluster of 0.2 had one worker serves no old table while the later members are off.

    Bug: 806
    """
    def restore(folder, is_old):
        with machines(folder, 3, security=("--allow-path", "/", "--open")) as cluster:
            cluster.peers, cluster.is_founded = [cluster.addresses[:1]] * 3, True
            start(cluster, 0, binary=old_binary())
            ok(save(cluster, "old", old_release))
            cluster.kill(0)
            shutil.copytree(cluster.data(0), folder / "backup")
            start(cluster, binary=old_binary())
            status = ("cluster", "status", "--json", "--cluster", cluster.addresses[0])
            wait(lambda: len(re.findall('"state": *"up"', old_release(*status).stdout)) == 3, "the cluster to grow")
            time.sleep(2)
            ok(save(cluster, "new", old_release))
            cluster.kill(0, 1, 2)
            shutil.rmtree(cluster.markers / "0")
            if is_old:
                shutil.rmtree(cluster.data(0))
                os.rename(folder / "backup", cluster.data(0))
            start(cluster, 0)
            return services.read(cluster, 12)

    assert restore(services.part(folder, "current"), False) is None
    found = restore(services.part(folder, "restored"), True)
    expect(found != "old", f"the save of 'new' was confirmed, and a reader then got {found!r}")


@case
def one_empty_worker_ends_the_wait_of_a_rebooted_member_among_five(folder):
    """If a bare majority of five waits on a rebooted member, starting one down worker with an empty folder ends the wait.

    Bug: 808
    """
    def reboot(folder, is_empty):
        with machines(folder, 5) as cluster:
            start(cluster)
            cluster.ready()
            small_table(cluster)
            cluster.kill(2, 3, 4)
            for n in 2, 3:
                shutil.rmtree(cluster.markers / str(n))
            start(cluster, 2)
            time.sleep(3)
            if is_empty:
                shutil.rmtree(cluster.data(3))
            start(cluster, 3)
            return counts_its_rows(cluster, 30)

    has_answered, detail = reboot(part(folder, "with-its-folder"), False)
    assert has_answered, detail
    has_answered, detail = reboot(part(folder, "empty"), True)
    expect(has_answered or "start a worker that is down, with its data folder or an empty one" not in detail,
           f"expected an answer within 30 s of starting an empty worker, and got {detail!r}")


@case
def a_confirmed_drop_outlasts_a_recovery(folder):
    """A table whose DROP TABLE has exited with 0 is not in the `tables/` of a `recover` that exits with 0.

    Bug: 820
    """
    with machines(folder, 3) as cluster:

        def recovered(name, drop):
            start(cluster)
            cluster.ready()
            ok(cluster.call("run", f"CREATE SCHEMA {name}; CREATE TABLE {name}.t AS SELECT 1 AS n"))
            leader = cluster.leader()
            ok(cluster.call("run", drop))
            cluster.kill(0, 1, 2)
            done = tidewater("recover", "--not-rolled-back", "--data", *[cluster.data(n) for n in range(3) if n != leader], "--output", folder / name)
            return [path.name for path in (folder / name).glob("tables/*") if done.returncode == 0]

        assert recovered("a", "DROP SCHEMA a CASCADE") == []
        found = recovered("b", "DROP TABLE b.t") or recovered("c", "DROP TABLE c.t")
        expect(found == [], f"expected no table after the confirmed DROP, and `recover` exited with 0 and restored {found}")


@case
def recover_exports_the_views_too(folder):
    """When `recover` exits with 0, its `definitions.sql` creates every view, macro, schema and remembered table again.

    Bug: 821
    """
    with machines(folder, 2) as cluster:
        start(cluster)
        cluster.ready()
        (folder / "it's.csv").write_text("n\n212121\n")
        ok(cluster.call("run", f"""CREATE SCHEMA s; CREATE TABLE s.source LOCATION '{folder}/it''s.csv'; CREATE MACRO twice(x) AS 2 * x;
            CREATE VIEW s."Z;z" AS SELECT twice(n) AS answer FROM s.source -- a comment
            ; CREATE VIEW answer AS SELECT answer AS n FROM s."Z;z";"""))
        ok(save(cluster, "new"))
        time.sleep(1)
    ok(tidewater("recover", "--not-rolled-back", "--data", cluster.data(0), "--output", out := folder / "rescued"))
    assert answer("SELECT v FROM t", out / "tables/t") == ["new"]
    done = tidewater("run", (out / "definitions.sql").read_text() + "SELECT n FROM answer", "--format", "csv", "--memory", "256MiB")
    expect(done.stdout.split()[-1:] == ["424242"], f"the script should bring the views back: {done.stdout!r}, {done.stderr!r}")


if __name__ == "__main__":
    main()
