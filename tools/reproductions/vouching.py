"""What may count as confirmed, as current, or as gone: repeated statements, local clusters, `recover` and the status."""

import datetime
import json
import os
import shutil
import signal
import subprocess
import time

from fixtures.joining import part, read, save
from harness import Cluster, case, expect, local_cluster, main, ok, open_bug, options, released, sh, tidewater, wait
from steps import counts_its_rows, flip_a_bit, last_line, machines, slow_log, small_table, start, wait_until_down


def now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def recover(output, *folders, stopped=None, vouches=True):
    """The exit code, and the value in each recovered table."""
    flags = ["--stopped-since", stopped] if stopped else []
    flags += ["--not-rolled-back"] if vouches else []
    done = tidewater("recover", "--output", output, *flags, *(word for it in folders for word in ("--data", it)))
    def value(path):
        return ok(tidewater("run", f"SELECT v FROM '{path}'", "--format", "csv")).stdout.split()[1]

    return done.returncode, {path.name: value(path) for path in output.glob("tables/*")}


def lead_elsewhere(cluster, n, restart):
    while cluster.leader() == n:
        cluster.kill(n)
        cluster.leader()
        restart()
        cluster.ready()


@case
def a_repeated_create_if_not_exists_confirms_the_save(folder):
    """A CREATE TABLE IF NOT EXISTS ... AS that exits with 4, and with 0 when it is repeated, is in `recover`'s tables.

    Bug: 1001
    """
    def create(folder, is_slow):
        (folder / "slow.c").write_text(r"""
            #include <stdio.h>
            #include <string.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) {
                char link[64], path[4096] = {0};
                sprintf(link, "/proc/self/fd/%d", fd);
                if (readlink(link, path, 4095) > 0 && strstr(path, "/log/log") && access(FLAG, F_OK) == 0) sleep(30);
                return syscall(SYS_pwrite64, fd, bytes, count, at);
            }""")
        sh(f"cc -shared -fPIC -DFLAG='\"{folder}/slow\"' -o {folder}/slow.so {folder}/slow.c")
        with machines(folder, 3, domains=["a", "a", "b"]) as cluster:
            def start_b():
                return cluster.start(2, flags=["--runtime-dir", cluster.markers], env={"LD_PRELOAD": str(folder / "slow.so")})

            start(cluster, 0, 1)
            start_b()
            cluster.ready()
            lead_elsewhere(cluster, 2, start_b)
            if is_slow:
                (folder / "slow").touch()
            words = "run", "CREATE TABLE IF NOT EXISTS t AS SELECT 'new' AS v", "--leader-timeout", "3s"
            first = cluster.call(*words)
            if is_slow:
                cluster.kill(2)
            second = cluster.call(*words)
        return first.returncode, second.returncode, *recover(folder / "out", cluster.data(2))

    assert create(part(folder, "plain"), False) == (0, 0, 0, {"t": "new"})
    first, second, code, found = create(part(folder, "slow"), True)
    expect(second != 0 or found == {"t": "new"}, f"the statement exited with {first} and then {second}. `recover` exits with {code} and has {found}")


@case
def a_repeated_drop_if_exists_confirms_the_drop(folder):
    """A table whose DROP TABLE IF EXISTS has exited with 0 is not in the `tables/` of a `recover` that exits with 0.

    Bug: 1001
    """
    def drop(folder, is_down):
        with machines(folder, 3, domains=["a", "a", "b"]) as cluster:
            start(cluster)
            cluster.ready()
            save(cluster, "old")
            if is_down:
                cluster.kill(2)
                wait_until_down(cluster, 2)
            codes = [cluster.call("run", "DROP TABLE IF EXISTS t", "--leader-timeout", "3s").returncode for _ in range(2)]
        return codes, recover(folder / "out", cluster.data(2))

    assert drop(part(folder, "up"), False) == ([0, 0], (0, {}))
    codes, found = drop(part(folder, "down"), True)
    expect(0 not in codes or found != (0, {"t": "old"}), f"the drop exited with {codes}, and `recover` gave {found}")


def leave(folder, how, delay):
    with machines(folder, 4) as cluster:
        for n in range(4):
            (cluster.markers / str(n)).mkdir(mode=0o700)
            cluster.start(n, flags=["--runtime-dir", cluster.markers / str(n)], env=slow_log(part(folder, f"disk{n}")))
        cluster.ready()
        small_table(cluster)
        leader = cluster.leader()
        gone, *others = [n for n in range(4) if n != leader]
        worker = cluster.status()[gone]["id"]
        if how == "remove":
            cluster.kill(gone)
            wait_until_down(cluster, gone)
            time.sleep(13)
        for n in leader, gone:
            (folder / f"disk{n}/slow").touch()
        ok(cluster.call("cluster", how, worker))
        wait(lambda: set(cluster.status()) == {leader, *others}, "the worker to leave `cluster status`")
        if how == "drain":
            cluster.kill(gone)
        time.sleep(delay)
        cluster.kill(leader)
        return counts_its_rows(cluster, 40)


@case
def a_cluster_survives_the_loss_of_its_leader_after_cluster_remove(folder):
    """Once `cluster remove` has exited with 0 and `cluster status` shows three members, two of them elect a leader.

    Bug: 970
    """
    has_answered, detail = leave(part(folder, "later"), "remove", 6)
    assert has_answered, detail
    has_answered, detail = leave(part(folder, "at-once"), "remove", 0)
    expect(has_answered, f"two of the three members are up, so a query should succeed: {detail!r}")


@case
def a_drained_worker_may_be_switched_off_once_it_has_left_the_status(folder):
    """If a drained worker is switched off once it has left `cluster status`, as the manual says, two of the other three elect a leader.

    Bug: 970
    """
    has_answered, detail = leave(part(folder, "later"), "drain", 6)
    assert has_answered, detail
    has_answered, detail = leave(part(folder, "at-once"), "drain", 0)
    expect(has_answered, f"two of the three members are up, so a query should succeed: {detail!r}")


@case
def a_local_cluster_that_shrank_to_one_worker_can_be_upgraded(folder):
    """A local cluster of 0.2.1 that was drained down to one worker starts with the new release.

    Bug: 1006
    """
    def upgrade(folder, workers):
        at = "--cluster", folder / "cluster"
        def old(*words):
            return ok(subprocess.run([released("0.2.1"), *map(str, words + at)], capture_output=True, text=True))

        try:
            old("cluster", "up", "--workers", workers, "--cores", 1, "--memory", "64MiB")
            if workers == 2:
                old("cluster", "drain", "w2")
                time.sleep(6)
            old("scans", "save", "t", "--rows", 100)
            old("cluster", "down")
            return tidewater("cluster", "up", *at)
        finally:
            tidewater("cluster", "down", *at)

    ok(upgrade(part(folder, "one"), 1))
    done = upgrade(part(folder, "two"), 2)
    expect(done.returncode == 0, f"`cluster up` exited with {done.returncode}: {last_line(done)}")


def local_restart(folder, harm, *flags):
    with local_cluster(folder) as at:
        ok(tidewater("run", "SELECT 1 AS v", "--save", "t", *at))
        ok(tidewater("cluster", "down", *at))
        harm(at[1])
        return tidewater("cluster", "up", *at, *flags)


@case
def a_local_cluster_survives_a_lost_worker_after_chmod(folder):
    """A stopped local cluster starts without one worker's folder on the operator's word, although `chmod -R` has run on it.

    Bug: 1005
    """
    ok(local_restart(part(folder, "plain"), lambda it: sh(f"rm -r {it}/workers/1")))
    done = local_restart(part(folder, "chmod"), lambda it: sh(f"rm -r {it}/workers/1 && chmod -R go-rwx {it}"), "--replace-lost-disk")
    expect(done.returncode == 0, f"`cluster up` exited with {done.returncode}: {last_line(done)}")


@case
def a_local_cluster_starts_with_one_log_damaged_in_its_first_record(folder):
    """`cluster up` succeeds although one bit is flipped in the first record (the snapshot) of one log of three.

    Bug: 1003
    """
    ok(local_restart(part(folder, "plain"), lambda it: None))
    done = local_restart(part(folder, "damaged"), lambda it: flip_a_bit(log := it / "workers/1/log/log", 40 / log.stat().st_size))
    expect(done.returncode == 0, f"`cluster up` exited with {done.returncode}: {last_line(done)}")


def pid_of(at, data):
    workers = json.loads(ok(tidewater("cluster", "status", "--json", *at)).stdout)["workers"]
    return next(worker["pid"] for worker in workers if worker["data_dir"] == str(data))


@case
def cluster_up_does_not_vouch_for_a_damaged_log(folder):
    """A local cluster serves no old table when one log is damaged and another worker's folder is away.

    Bug: 1002
    """
    def restart(folder, is_away):
        with local_cluster(folder) as at:
            def data(n):
                return at[1] / f"workers/{n}"

            def put(value):
                return ok(tidewater("run", f"SELECT '{value}' AS v", "--save", "t", *at))


            def up_and_read():
                tidewater("cluster", "up", *at)
                time.sleep(3)
                value = tidewater("run", "SELECT v FROM t", "--format", "csv", "--leader-timeout", "5s", *at).stdout.split()[1:]
                ok(tidewater("cluster", "down", *at))
                return value

            put("old")
            time.sleep(1)
            os.kill(pid_of(at, data(3)), signal.SIGKILL)
            length = (log := data(2) / "log/log").stat().st_size
            put("new")
            ok(tidewater("cluster", "down", *at))
            flip_a_bit(log, (length + 20) / log.stat().st_size)
            during = None
            if is_away:
                os.rename(data(1), folder / "away")
                during = up_and_read()
                shutil.rmtree(data(1))
                os.rename(folder / "away", data(1))
            return during, up_and_read()

    assert restart(part(folder, "present"), False) == (None, ["new"])
    during, after = restart(part(folder, "away"), True)
    expect(during != ["old"] and after == ["new"], f"'new' was confirmed. A reader got {during}, and with the intact folder back {after}")


def recover_after(folder, how, reboots=True):
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(1)
        if how == "moved":
            sh(f"mv {cluster.data(1)} {folder}/earlier && cp -a {folder}/earlier {cluster.data(1)}")
        else:
            sh(f"cp -a {cluster.data(1)} {folder}/earlier")
        if reboots:
            shutil.rmtree(cluster.markers / "1")
        start(cluster, 1)
        time.sleep(3)
        cluster.ready()
        cluster.kill(2)
        save(cluster, "new")
    assert recover(folder / "current", cluster.data(1), cluster.data(2)) == (0, {"t": "new"})
    if how == "moved":
        return recover(folder / "out", folder / "earlier", cluster.data(2))
    # What `rsync -a --inplace --delete` does.
    def files(root):
        return {path.relative_to(root) for path in root.rglob("*") if path.is_file()}

    def stamp(path):
        return path.exists() and (path.stat().st_size, path.stat().st_mtime_ns)

    for name in files(cluster.data(1)) - files(folder / "earlier"):
        (cluster.data(1) / name).unlink()
    for name in files(folder / "earlier"):
        if stamp(folder / "earlier" / name) != stamp(cluster.data(1) / name):
            shutil.copy2(folder / "earlier" / name, cluster.data(1) / name)
    return recover(folder / "out", cluster.data(1), cluster.data(2))


@case
def recover_does_not_vouch_for_the_folder_that_a_move_left_behind(folder):
    """`recover` does not exit with 0 and an old table from the original of a folder that was copied to another disk and ran there.

    Bug: 1007
    """
    found = recover_after(folder, "moved")
    expect(found != (0, {"t": "old"}), f"'new' was confirmed, and `recover` gave {found}")


@case
def recover_does_not_vouch_for_a_backup_restored_in_place(folder):
    """`recover` does not exit with 0 and an old table from a backup that was restored in place, skipping unchanged files.

    Bug: 1007
    """
    found = recover_after(folder, "in place")
    expect(found != (0, {"t": "old"}), f"'new' was confirmed, and `recover` gave {found}")


@case
def recover_does_not_vouch_for_a_backup_restored_in_place_without_a_reboot(folder):
    """`recover` knows a backup that was restored in place, although its worker has begun no later epoch.

    Bug: 805
    """
    found = recover_after(folder, "in place", reboots=False)
    expect(found == (1, {}), f"'new' was confirmed, and `recover` gave {found}")


@case
def recover_does_not_vouch_for_the_folder_that_a_move_within_a_machine_left_behind(folder):
    """`recover` knows the original of a copied folder to be old, although the copy started with the same restart marker.

    Bug: 1150
    """
    found = recover_after(folder, "moved", reboots=False)
    expect(found == (1, {}), f"'new' was confirmed, and `recover` gave {found}")


@case
def recover_does_not_vouch_for_a_backup_from_before_the_upgrade(folder):
    """`recover` knows a backup that release 0.3.0 wrote, if another log shows that its worker was upgraded since.

    Bug: 805
    """
    with machines(folder, 3) as cluster:
        cluster.binary = cluster.client = released("0.3.0")
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(0, 1, 2)
        sh(f"cp -a {cluster.data(1)} {folder}/backup")
        assert recover(folder / "before", cluster.data(1), cluster.data(2)) == (0, {"t": "old"})
        cluster.binary = cluster.client = options.binary
        start(cluster)
        cluster.ready()
        cluster.kill(0)
        save(cluster, "old")
        start(cluster, 0)
        cluster.ready()
        cluster.kill(2)
        save(cluster, "new")
    found = recover(folder / "out", folder / "backup", cluster.data(2))
    expect(found == (1, {}), f"'new' was confirmed, and `recover` gave {found}")


@case
def recover_does_not_vouch_for_a_snapshot_of_a_volume(folder):
    """`recover` does not exit with 0 and an old table, although one folder has been rolled back with all its inodes.

    Bug: 1158
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(0, 1, 2)
        start(cluster, 0, 1)
        save(cluster, "old")
        cluster.processes[1].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.processes[1].pid, os.WSTOPPED)
        [marker] = (logs := cluster.data(1) / "log").glob("origin-*")
        log = (logs / "log").read_bytes()
        sh(f"cp -a {cluster.data(1)}/files {folder}")
        cluster.processes[1].send_signal(signal.SIGCONT)
        save(cluster, "new")
    next(logs.glob("origin-*")).rename(marker)
    (logs / "log").write_bytes(log)
    sh(f"rm -r {cluster.data(1)}/files && mv {folder}/files {cluster.data(1)}")
    found = recover(folder / "out", cluster.data(1), cluster.data(2), vouches=False)
    expect(found == (4, {"t": "old"}), f"'new' was confirmed, and `recover` gave {found}")
    found = recover(folder / "all", *map(cluster.data, range(3)), vouches=False)
    expect(found == (0, {"t": "new"}), f"three logs outvote an old one, and `recover` gave {found}")


@open_bug
def recover_does_not_vouch_for_volumes_that_were_rolled_back_together(folder):
    """`recover` does not exit with 0 and an old table, although both folders that had a save have been rolled back with all their inodes.

    Bug: 1158
    Cause: The folders are then those of a cluster that stopped before the save.
    Fix: None is possible without a witness outside the cluster.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(0, 1, 2)
        start(cluster, 0, 1)
        save(cluster, "old")
        logs, snapshots = [cluster.data(n) / "log" for n in (0, 1)], []
        for n in 0, 1:
            cluster.processes[n].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, cluster.processes[n].pid, os.WSTOPPED)
            snapshots.append((next(logs[n].glob("origin-*")), (logs[n] / "log").read_bytes()))
            sh(f"cp -a {cluster.data(n)}/files {folder}/files{n}")
            cluster.processes[n].send_signal(signal.SIGCONT)
        save(cluster, "new")
    for n, (marker, log) in enumerate(snapshots):
        next(logs[n].glob("origin-*")).rename(marker)
        (logs[n] / "log").write_bytes(log)
        sh(f"rm -r {cluster.data(n)}/files && mv {folder}/files{n} {cluster.data(n)}/files")
    found = recover(folder / "out", *map(cluster.data, range(3)), vouches=False)
    expect(found != (0, {"t": "old"}), f"'new' was confirmed, and `recover` gave {found}")


def rehearse(folder, rehearsal):
    """Runs `rehearsal` on the folders of a stopped cluster, which then saves without the first. Returns that folder."""
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(0, 1, 2)
        rehearsal(*map(cluster.data, range(3)))
        start(cluster, 1, 2)
        save(cluster, "new")
    assert recover(folder / "unused", cluster.data(0)) == (1, {})
    return cluster.data(0)


@case
def a_rehearsal_does_not_vouch_for_a_member_that_stayed_down(folder):
    """`recover` from one folder of three does not exit with 0 in a rehearsal's output, although that member has not run since.

    Bug: 1008
    """
    def merge(*folders):
        stopped = now()
        for data in folders:
            recover(folder / f"part-{data.name}", data)
            sh(f"mkdir -p {folder}/merged && cp -a {folder}/part-{data.name}/. {folder}/merged")
        return recover(folder / "merged", stopped=stopped)

    def rehearsal(*folders):
        assert recover(folder / "all", *folders) == recover(folder / "others", *folders[1:]) == merge(*folders) == (0, {"t": "old"})
        sh(f"cp -a {folder}/all {folder}/copied")

    survivor = rehearse(folder, rehearsal)
    found = [recover(folder / output, survivor) for output in ("all", "others", "copied")] + [recover(folder / "all"), merge(survivor)]
    expect(found == [(1, {})] * 5, f"'new' was confirmed, and `recover` gave {found}")


@case
def an_abandoned_recovery_does_not_vouch_for_a_member_that_stayed_down(folder):
    """`recover` does not exit with 0 and an old table, although the cluster ran again between two parts of one recovery.

    Bug: 1151
    """
    def rehearsal(_, second, __):
        assert recover(folder / "rescued", second) == (1, {})

    survivor = rehearse(folder, rehearsal)
    found = [recover(folder / "rescued", *folders, stopped=stopped) for stopped in (None, now()) for folders in ([survivor], [])]
    expect(found == [(1, {})] * 4, f"'new' was confirmed, and `recover` gave {found}")


@case
def a_part_that_succeeded_by_itself_counts_when_it_is_merged(folder):
    """The manual's loop over machines succeeds although the first machine's folders were enough.

    Bug: 1008
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "new")
    for _ in range(2):
        stopped = now()
        assert recover(folder / "m1", cluster.data(0), cluster.data(1))[0] == 0
        assert recover(folder / "m2", cluster.data(2))[0] == 1
        sh(f"mkdir -p {folder}/all && cp -a {folder}/m1/. {folder}/all && cp -a {folder}/m2/. {folder}/all")
        expect((found := recover(folder / "all", stopped=stopped)) == (0, {"t": "new"}), f"`recover` gave {found}")


@case
def recover_accepts_the_survivor_after_chown(folder):
    """After the loss of one machine of two, `recover` exports the survivor's tables, although the operator ran `chown -R` to read it.

    Bug: 1010
    """
    with machines(folder, 2) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "new")
    assert recover(folder / "before", cluster.data(0)) == (0, {"t": "new"})
    sh(f"chown -R {os.geteuid()} {cluster.data(0)}")
    found = recover(folder / "after", cluster.data(0))
    expect(found == (0, {"t": "new"}), f"`recover` gave {found}")


@case
def the_manuals_loop_over_machines_succeeds_when_it_is_repeated(folder):
    """Collecting two of four machines again, with both stopped, gives exit code 0, although one ran between the first collections.

    Bug: 1009
    """
    def collect(folder, boots):
        with machines(folder, 4) as cluster:
            start(cluster)
            cluster.ready()
            save(cluster, "new")
            time.sleep(1)
            cluster.kill(0, 1, 2, 3)
            stopped = now()
            for attempt in 0, 1:
                for n in 0, 1:
                    if boots and (attempt, n) == (0, 1):
                        shutil.rmtree(cluster.markers / "1")
                        start(cluster, 1)
                        time.sleep(5)
                        cluster.kill(1)
                    recover(folder / f"m{n}", cluster.data(n))
                    sh(f"mkdir -p {folder}/all && cp -a {folder}/m{n}/. {folder}/all")
        return recover(folder / "all", stopped=stopped)

    assert collect(part(folder, "plain"), False) == (0, {"t": "new"})
    found = collect(part(folder, "booted"), True)
    expect(found == (0, {"t": "new"}), f"`recover` gave {found}")


@case
def a_trusted_copy_announces_its_epoch_after_a_restart_too(folder):
    """The original of a trusted copy does not vote at once beside a member that has run together with that copy.

    Bug: 1011
    """
    def fail_back(folder, restarts):
        with machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            save(cluster, "old")
            cluster.block([(0, 2), (2, 0), (1, 2), (2, 1)])
            cluster.kill(0)
            shutil.copytree(cluster.data(0), folder / "first-machine")
            standby = ["--runtime-dir", part(cluster.markers, "standby")]
            cluster.start(0, flags=[*standby, "--trust-disk"])
            assert read(cluster, 30) == "old"
            if restarts:
                cluster.kill(0)
                cluster.start(0, flags=standby)
                assert read(cluster, 30) == "old"
            cluster.heal()
            time.sleep(8)
            cluster.ready()
            cluster.kill(2)
            save(cluster, "new")
            cluster.kill(0, 1)
            shutil.rmtree(cluster.data(0))
            os.rename(folder / "first-machine", cluster.data(0))
            start(cluster, 0, 2)
            during = read(cluster, 10)
            start(cluster, 1)
            time.sleep(3)
            return during, read(cluster, 30)

    assert fail_back(part(folder, "plain"), False) == (None, "new")
    during, after = fail_back(part(folder, "restarted"), True)
    expect(during != "old" and after == "new", f"'new' was confirmed. With two members up a reader got {during!r}, and with all {after!r}")


@case
def a_cluster_survives_the_loss_of_its_leader_after_a_replacement(folder):
    """Once `cluster status` shows a replacement as up among three members, the cluster survives the loss of its leader.

    Bug: 1012
    """
    def replace(folder, delay):
        with machines(folder, 3) as cluster:
            for n in range(3):
                (cluster.markers / str(n)).mkdir(mode=0o700)
                cluster.start(n, flags=["--runtime-dir", cluster.markers / str(n)], env=slow_log(part(folder, f"disk{n}")))
            cluster.ready()
            small_table(cluster)
            leader = cluster.leader()
            cluster.kill(lost := (leader + 1) % 3)
            shutil.rmtree(cluster.data(lost))
            (folder / f"disk{leader}/slow").touch()
            start(cluster, lost)
            entry = wait(lambda: (it := cluster.status().get(lost)) and (it["id"], it["state"]) == ("w4", "up") and it, "the replacement")
            time.sleep(delay)
            cluster.kill(leader)
            return *counts_its_rows(cluster, 40), entry

    has_answered, detail, _ = replace(part(folder, "later"), 12)
    assert has_answered, detail
    has_answered, detail, entry = replace(part(folder, "at-once"), 0)
    expect(has_answered, f"the status had {entry}, so a query should succeed: {detail!r}")


@case
def a_power_cut_with_one_damaged_log_needs_no_operator(folder):
    """After a power cut, three members recover by themselves, although one log has a flipped bit in its first record.

    Bug: 1004
    """
    def cut(folder, offset):
        with machines(folder, 3) as cluster:
            start(cluster)
            cluster.ready()
            small_table(cluster)
            cluster.kill(0, 1, 2)
            for n in range(3):
                shutil.rmtree(cluster.markers / str(n))
            size = (log := cluster.data(0) / "log/log").stat().st_size
            flip_a_bit(log, offset % size / size)
            start(cluster)
            return counts_its_rows(cluster, 30)

    has_answered, detail = cut(part(folder, "late"), -200)
    assert has_answered, detail
    has_answered, detail = cut(part(folder, "early"), 40)
    expect(has_answered, f"all three workers run, and two have intact logs: {detail!r}")


@case
def a_bare_majority_restarts_into_an_upgrade_after_a_rollback(folder):
    """After an upgrade was rolled back and 0.3.0 has compacted its log, the data folders are not taken for copies.

    Bug: 1161
    """
    old, new = released("0.3.0"), options.binary
    with Cluster(folder, 3) as cluster:
        cluster.binary, cluster.client = old, released("0.3.1")
        cluster.start()
        cluster.ready()
        for binary in released("0.3.1"), old:
            for n in range(3):
                cluster.signal(signal.SIGTERM, n)
                cluster.processes[n].wait()
                cluster.start(n, binary=binary)
                ok(cluster.call("run", "CREATE OR REPLACE TABLE t AS SELECT 1 AS v"))
                cluster.ready()
        for n in range(40):
            sql = f"CREATE OR REPLACE VIEW v AS SELECT {n} AS a, '{'x' * 30000}' AS b"
            ok(subprocess.run([old, "run", sql, "--cluster", ",".join(cluster.addresses)], capture_output=True, text=True))
        cluster.kill(0, 1, 2)
        expect(recover(folder / "out", *map(cluster.data, range(3))) == (0, {"t": "1"}), "`recover` took the folders for copies")
        cluster.start(0, 1, binary=new)
        done = cluster.call("table", "list", "--leader-timeout", "20s", binary=new)
        expect(done.returncode == 0, f"exit {done.returncode}: {done.stderr[:200]}")


@case
def a_rehearsal_on_a_running_cluster_does_not_vouch_for_a_member_that_stayed_down(folder):
    """`recover` from one folder of three does not exit with 0 in a rehearsal's output, although that member has not run since.

    Bug: 1008
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        save(cluster, "old")
        time.sleep(1)
        cluster.kill(0)
        wait_until_down(cluster, 0)
        assert recover(folder / "rescued", *map(cluster.data, range(3))) == (0, {"t": "old"})
        save(cluster, "new")
    assert recover(folder / "unused", cluster.data(0)) == (1, {})
    found = recover(folder / "rescued", cluster.data(0))
    expect(found[0] != 0, f"'new' was confirmed, and `recover` gave {found}")


if __name__ == "__main__":
    main()
