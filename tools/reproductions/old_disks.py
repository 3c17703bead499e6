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
from harness import expect, main, ok, open_bug, tidewater, wait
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


@open_bug
def a_confirmed_upload_has_its_replicas_although_disks_were_restored_meanwhile(folder):
    """A `table put` that exits with 0 has all its files, although its holders came back with old disks, one at a time.

    Bug: 798
    Class: LOSS
    Promise: B3, 2.1, 2.8
    Takes: workers that are restored from backups, each after the last has caught up, while a `table put` runs. With three
        such restores the table is confirmed with no replica of a file, and the version that it replaces is deleted. With
        --replicas 2, one restore leaves a confirmed file on one disk.
    Cause: confirmed. `ReplicaCheck` (crates/control/control/src/leader/replica_check.rs) asks only whether two holders are
        alive. `Worker::handle_commands` acknowledges it without looking at a file, it counts as answered for
        a new process, and repair does not know an open upload's files. A job drops a holder that restarts, and an upload does not.
    Fix: have the check name the files, or a digest of them for each holder, and count only holders that have them intact.
        Use it for jobs too, since a new leader adopts the writer's old list of holders.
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


@open_bug
def a_new_leader_does_not_count_replicas_that_a_restored_disk_has_lost(folder):
    """A `run --save` that exits with 0 survives the loss of one machine, although a disk was restored and the leader changed meanwhile.

    Bug: 799
    Class: LOSS
    Promise: B3, B4, 2.1, 2.8
    Takes: a save with --replicas 2. While it runs, one member is restored from a backup and catches up, and then the leader's process
        restarts. The save is confirmed with files on one disk. If that machine is lost before repair has copied them, so is the table.
    Cause: confirmed. The first leader drops the restored holder and has its tasks run again. But the writer still reports its first
        output, with both holders. `Adoption::consider` (crates/control/scheduler/src/adoption.rs) accepts that for the new leader,
        `retain_live_replicas` (result.rs) and `ReplicaCheck` ask only whether the holders are alive, and the good second output is deleted.
    Fix: count a holder only if its current process has said that it has the file, both at adoption and in the last check.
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


@open_bug
def the_advice_to_start_an_empty_worker_loses_no_confirmed_save(folder):
    """A restored member and one that was behind serve no old table, although an empty worker runs at the third's address.

    Bug: 800
    Class: LOSS
    Promise: 2.6, 2.8, 25.3, B4
    Takes: one old disk, one member that missed a save, one that is off with an intact disk, and then what the error and the manual
        advise after "a restore from backup": "An empty data folder at its address is enough". Only --trust-disk has a warning. A volume
        that is not mounted does the same with no operator. When the intact disk returns, its log and the saved files are deleted.
        Only journal/old-disks.md admits the risk, and only for a disk that is really gone.
    Cause: confirmed. `Bootstrap::handle_message` (crates/control/consensus/src/bootstrap.rs) answers `NotAMember`, and
        `Recovery::decide_round` (node/recovery.rs) then takes the round for complete, so the old disk is vouched for by a bare majority
        that includes itself. That is exactly --trust-disk. `shut_down` (crates/programs/worker/src/lib.rs) later discards the only good log.
    Fix: an empty folder must not count in a recovery round unless an operator says that the disk is gone, with the same warning as
        for --trust-disk. And let a removed worker quarantine a log that has commits which the cluster lacks.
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


@open_bug
def a_log_that_was_cut_at_its_damage_is_not_trusted_at_the_next_start(folder):
    """A worker whose damaged log was cut short does not vote with it, although its second start has --trust-disk.

    Bug: 801
    Class: LOSS
    Promise: 2.3, 2.6, 25.3, 26.9
    Takes: a flipped bit in one log, one member that missed a save, one that is off, and then the error's advice to use --trust-disk. The
        manual's condition is met: "the folder was not restored from a backup or a snapshot". A supervisor always makes the first start.
    Cause: confirmed. `open_log` (crates/control/data-folder/src/startup.rs) ignores --trust-disk for a damaged log, but `LogFile::resume`
        cuts the log and moves the watermark. So the next start finds it intact, and nothing records that it has forgotten commits.
    Fix: keep a mark of the damage in the folder until the worker has caught up. Refuse --trust-disk, and do not advise it, while that exists.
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


@open_bug
def an_old_disk_does_not_vote_after_its_current_copy_was_trusted(folder):
    """A folder whose copy has run on another machine does not vote at once, although that copy was started with --trust-disk.

    Bug: 802
    Class: LOSS
    Promise: 2.6, 2.8, 26.11
    Takes: a stopped worker's folder is copied to a standby with the same address, and started there once with --trust-disk, rightly,
        since it is current. Later the first machine, which was not rebooted, takes over again with its own folder and no flag, beside a
        member that missed a save. That is one old disk, and it is never trusted.
    Cause: confirmed. `RaftNode::restart` (crates/control/consensus/src/node/mod.rs) lets a trusted disk continue its recovery epoch. So no
        member records that a copy has run, and the first machine's restart marker and claim stay valid.
    Fix: begin a new epoch at every start without a valid marker, trusted or not, and tell it to each member when that is next heard from.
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


@open_bug
def init_founds_no_second_cluster_while_members_are_off(folder):
    """`cluster init` on three empty workers does not found a cluster while two of their peers, which have one, are off.

    Bug: 803
    Class: LOSS
    Promise: 2.3, 2.6, 24.1
    Takes: three of five machines start without their volumes, two are off, and an operator runs `cluster init` on the three.
    Cause: confirmed. `founders` (crates/programs/client/src/founding.rs) goes on if `chosen > silent`.
    Fix: refuse while any peer is silent, unless a flag names the peers to do without.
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


@open_bug
def the_logs_of_a_rehearsal_do_not_vouch_for_a_later_recovery(folder):
    """`recover` from one folder of three does not claim every confirmed save because its output folder was used for a rehearsal.

    Bug: 804
    Class: LOSS
    Promise: 26.4, 26.5. No data folder is a backup, and no worker has joined.
    Takes: the loss that `recover` is for, with a survivor that was down at the last save, and an output folder from an earlier run of the
        same command. It exits with 0 and an outdated table. With a new output folder, it exits with 1 and names the workers to look for.
    Cause: confirmed. `CollectedLogs::state_of` (crates/programs/recovery/src/logs.rs) counts any intact copy in `logs/` as a member's present
        log, although here the survivor's log has committed entries that both copies lack, which proves that they are old.
    Fix: record when each log was collected, and do not count a copy if the others show that the cluster ran on after that.
    """
    with machines(folder, 3) as cluster:

        def recover(output, *workers):
            code = tidewater("recover", "--data", *map(cluster.data, workers), "--output", folder / output).returncode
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


@open_bug
def recover_does_not_vouch_for_an_old_backup(folder):
    """`recover` does not exit with 0 and an old table when one of its folders is a backup.

    Bug: 805
    Class: LOSS
    Promise: 2.2 and "Every confirmed save is in tables/". 26.4 excepts it.
    Takes: two of three machines are lost, the survivor had missed a save, and the operator adds a backup of a lost one to the folders.
        The survivor alone gives exit 1, so adding the backup turns a true warning into a false assurance.
    Cause: confirmed. `have_every_confirmed_save` (crates/programs/recovery/src/logs.rs) counts every intact log as current.
    Fix: use the cluster's own rule, which tolerates one old disk: exit with 0 only if the claim holds without any one of the logs, or the
        operator states that no folder is a backup. Or record the log's inode and birth time in the log, so that a copy is known as one.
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
        done = tidewater("recover", "--output", folder / name, *(word for it in folders for word in ("--data", it)))
        return done.returncode, done.returncode == 0 and answer("SELECT v FROM t", folder / name / "tables/t")

    assert recover("all", *map(cluster.data, range(3))) == (0, ["new"])
    code, found = recover("mixed", folder / "backup", cluster.data(2))
    expect(code != 0 or found == ["new"], f"the save of 'new' was confirmed, and `recover` exited with 0 and {found}")


@open_bug
def a_backup_of_a_sole_member_of_the_previous_release_does_not_lead_alone(folder):
    """A folder from when a cluster of 0.2 had one worker serves no old table while the later members are off.

    Bug: 806
    Class: LOSS
    Promise: 2.6, 2.8. 26.11 excepts it.
    Takes: one old disk, from before the cluster grew, whose worker has no other --peers and starts before the others.
    Cause: confirmed. Such a log is that of a cluster of one, which leads after 5 s (crates/control/consensus/src/node/recovery.rs).
    Fix: require --trust-disk once for a sole member's log in the format of 0.2. `cluster up` can give it, since it knows its size.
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


@open_bug
def one_empty_worker_ends_the_wait_of_a_rebooted_member_among_five(folder):
    """If a bare majority of five waits on a rebooted member, starting one down worker with an empty folder ends the wait.

    Bug: 808
    Class: HANG
    Promise: 25.3
    Takes: two of five members down and a third rebooted, and then the remedy that the manual and the error both give. This is
        not the known wait itself: four of five machines are up, and the cluster stays stopped with the same advice.
    Cause: confirmed. In `Recovery::decide_round` (crates/control/consensus/src/node/recovery.rs) an empty worker's answer counts
        only if every other member answers too. `has_recovery_quorum` leaves it out. So the remedy works only with one worker down.
    Fix: make the error and the manual say what does end the wait. Counting one empty worker would be unsafe, as the case about
        that advice shows. This case accepts an answer, or an error that no longer gives this advice.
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


@open_bug
def a_confirmed_drop_outlasts_a_recovery(folder):
    """A table whose DROP TABLE has exited with 0 is not in the `tables/` of a `recover` that exits with 0.

    Bug: 820
    Class: PROMISE
    Promise: 14.1, 26.4
    Takes: an ordinary fault: every worker stops just after the DROP, and the leader's disk is lost. `recover` only warns.
    Cause: confirmed. `Client::drop_table` (crates/programs/client/src/client.rs) is the one change that `confirm_save` does not follow, so
        no other disk records that it was committed.
    Fix: confirm in `Client::change`, through which every change of a table passes.
    """
    with machines(folder, 3) as cluster:

        def recovered(name, drop):
            start(cluster)
            cluster.ready()
            ok(cluster.call("run", f"CREATE SCHEMA {name}; CREATE TABLE {name}.t AS SELECT 1 AS n"))
            leader = cluster.leader()
            ok(cluster.call("run", drop))
            cluster.kill(0, 1, 2)
            done = tidewater("recover", "--data", *[cluster.data(n) for n in range(3) if n != leader], "--output", folder / name)
            return [path.name for path in (folder / name).glob("tables/*") if done.returncode == 0]

        assert recovered("a", "DROP SCHEMA a CASCADE") == []
        found = recovered("b", "DROP TABLE b.t") or recovered("c", "DROP TABLE c.t")
        expect(found == [], f"expected no table after the confirmed DROP, and `recover` exited with 0 and restored {found}")


@open_bug
def recover_exports_the_views_too(folder):
    """When `recover` exits with 0, its output has the text of each confirmed view, outside the copies of the logs.

    Bug: 821
    Class: PROMISE
    Promise: 14.1 (each CREATE is "as durable" as a save), B4. The manual admits it.
    Takes: the loss of one machine of two.
    Cause: confirmed. crates/programs/recovery/src/ replays the catalog, and writes only its tables.
    Fix: write `definitions.sql`, with the schemas, remembered tables, macros and views.
    """
    with machines(folder, 2) as cluster:
        start(cluster)
        cluster.ready()
        ok(cluster.call("run", "CREATE VIEW answer AS SELECT 424242 AS n"))
        ok(save(cluster, "new"))
        time.sleep(1)
    ok(tidewater("recover", "--data", cluster.data(0), "--output", out := folder / "rescued"))
    assert answer("SELECT v FROM t", out / "tables/t") == ["new"]
    files = [path for path in out.rglob("*") if path.is_file() and not path.is_relative_to(out / "logs")]
    expect(any(b"424242" in path.read_bytes() for path in files), f"expected the view's text, but the output has only {sorted(os.listdir(out))}")


if __name__ == "__main__":
    main()
