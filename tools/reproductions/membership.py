"""Founding, voting, old disks, and which workers are shown as down."""

import contextlib
import json
import shutil
import signal
import time

from harness import Cluster, case, expect, main, ok, open_bug, racy_bug, sh, tidewater, wait
from scans import ROLLUP
from steps import (
    counts_its_rows,
    eventually,
    has_failed_cleanly,
    last_line,
    machines,
    numbers,
    rows,
    slow_log,
    small_table,
    start,
    tables,
    write_scans,
)


@open_bug
def a_bare_majority_survives_a_reboot(folder):
    """Expected to fail, and not to be fixed: with one worker of three lost, a job should still end after another machine reboots.

    The fourth promise asks for this, and the README admits the gap. The client exits with code 4, and the job stays open until a third worker appears
    or the operator passes `--trust-disk`. `RecoveryRound::result_for` (crates/control/consensus/src/node/recovery.rs) gives a worker without a restart
    marker no vote until a majority plus one has answered. That rule, that an old disk never votes, must not be weakened, and no protocol can keep it and
    also pass this case:

    Say that A is dead, B has rebooted with its own disk, and C has stayed up. In another history C was only cut off, A and B confirmed a save without it,
    as the fourth promise obliges them to, and then B's disk was rolled back and A fell silent. B's disk and C's memory are the same in both histories, so B
    and C must act the same in both. If they go on, they lose a confirmed save in the second, so they must wait in the first too.

    Nothing on B's disk can tell the two apart, because a snapshot of the block device restores all of it. If this case ever holds, the second promise has
    been broken.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        small_table(cluster)
        leader = cluster.leader()
        dead, rebooted = (leader + 1) % 3, (leader + 2) % 3
        cluster.kill(dead)
        assert counts_its_rows(cluster, 30)[0], "two workers of three do not answer"
        cluster.kill(rebooted)
        sh(f"rm -r {cluster.markers / str(rebooted)}")
        start(cluster, rebooted)
        holds, detail = counts_its_rows(cluster, 60)
        expect(holds, f"two of three workers run, but after a minute a query ended with {detail}")


@case
def a_death_is_declared_within_five_seconds_across_a_change_of_leader(folder):
    """No leader may show a worker as up more than 5 s after its death, even if the last leader died just before declaring it.

    See journal/bugs/silence-forgotten-with-the-leader.md.
    """
    with machines(folder, 5) as cluster:
        start(cluster)
        longest = 0
        for _ in range(5):
            cluster.ready()
            time.sleep(1)
            leader = cluster.leader()
            victim = (leader + 1) % 5
            cluster.kill(victim)
            died = time.monotonic()
            time.sleep(2.4)
            cluster.kill(leader)
            while (asked := time.monotonic()) < died + 30:
                entry = cluster.status().get(victim, {})
                if entry.get("state") == "down":
                    break
                longest = max(longest, asked - died) if entry else longest
            start(cluster, leader, victim)
        expect(longest <= 5.2, f"a status that was asked for {longest:.1f} s after the death did not show the worker as down")


@case
def a_replaced_disk_rejoins_after_the_founders_were_retired(folder):
    """A member that restarts with an empty folder must rejoin while the leader is sending to its address, whatever its `--peers` are.

    See journal/bugs/second-cluster.md.
    """
    with machines(folder, 6, domains=[f"m{n}" for n in range(6)]) as cluster:
        everyone = cluster.addresses
        cluster.peers = [everyone[:3]] * 6

        def start_with_founders(*workers):
            for n in workers:
                cluster.launch(n, ["--runtime-dir", cluster.markers])

        start_with_founders(*range(6))
        cluster.found(0, 1, 2)
        cluster.ready()
        for n in range(3):
            ok(cluster.call("cluster", "drain", wait(lambda: cluster.status().get(n), "the status")["id"]))  # noqa: B023
            wait(lambda: (status := cluster.status()) and n not in status, "the drain")  # noqa: B023
            cluster.kill(n)
        victim = next(n for n in range(3, 6) if n != cluster.leader())
        cluster.kill(victim)
        wait(lambda: cluster.status().get(victim, {}).get("state") == "down", "the worker to be missed")
        sh(f"rm -r {cluster.data(victim)}")
        start_with_founders(victim)
        with contextlib.suppress(TimeoutError):
            return cluster.ready(victim, seconds=30)
        expect(cluster.processes[victim].poll() in (1, 2, 3, 4), "after 30 s the worker had neither rejoined nor exited with an error")


@case
def a_silent_worker_is_shown_as_down_although_no_leader_lasts(folder):
    """A paused worker is shown as down within 5 s, also if each leader is lost soon after its election.

    See journal/bugs/silence-forgotten-with-the-leader.md.
    """
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        victim = (leader + 1) % 7
        cluster.signal(signal.SIGSTOP, victim)
        began, states = time.monotonic(), []
        while "down" not in states and time.monotonic() - began < 15:
            previous = leader
            cluster.signal(signal.SIGSTOP, previous)
            others = ",".join(address for n, address in enumerate(cluster.addresses) if n not in (victim, previous))
            workers = json.loads(ok(tidewater("cluster", "status", "--json", "--cluster", others)).stdout)["workers"]
            cluster.signal(signal.SIGCONT, previous)
            workers = {cluster.addresses.index(worker["address"]): worker for worker in workers}
            leader = next(n for n, worker in workers.items() if worker["leader"])
            states.append(workers[victim]["state"])
            time.sleep(0.3)
    expect("down" in states, f"for 15 s, {len(states)} leaders in a row showed a paused worker as {' or '.join(set(states))}")


@racy_bug
def a_leader_behind_a_saturated_link_declares_no_healthy_worker_dead(folder):
    """Workers whose own links are healthy are not declared dead when a job saturates the leader's link.

    See journal/bugs/leader-behind-a-bad-link.md.
    """
    scans = write_scans(folder / "scans")
    with Cluster(folder, 16) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        ok(cluster.call("run", ROLLUP, f"--table=scans={scans}", "--merge-on-reducers=true", "--detach"))
        shaper = "root tbf rate 400kbit burst 8kb latency 1000ms"
        cluster.inside(leader, f"tc qdisc add dev eth0 {shaper}")
        sh(f"tc qdisc add dev m{leader} {shaper}")
        began, deaths = time.monotonic(), 0
        while not deaths and time.monotonic() - began < 8:
            time.sleep(0.2)
            deaths = (folder / f"n{leader}.log").read_text().count("declared dead")
    expect(not deaths, f"only the leader's link was slow, and it declared {deaths} of the other workers dead")


@case
def an_old_disk_does_not_vote_after_the_other_workers_were_replaced(folder):
    """One old disk loses no confirmed save, also if the other two workers have had their disks replaced since.

    See journal/bugs/old-disk-among-replaced-workers.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "first.csv", 1)))
        time.sleep(1)
        shutil.copytree(cluster.data(0), folder / "backup")
        for n in 1, 2:
            old_id = cluster.status()[n]["id"]
            cluster.kill(n)
            shutil.rmtree(cluster.data(n))
            cluster.start(n, env=slow_log(folder, seconds=3) if n == 1 else None)
            wait(lambda: cluster.status().get(n, {"id": old_id})["id"] != old_id, "a new id")  # noqa: B023
            cluster.ready()
            wait(lambda: tables(cluster)["t"]["copies"] == 3, "repair")

        # The third worker is cut off, and misses a save.
        cluster.block([(0, 2), (2, 0), (1, 2), (2, 1)])
        wait(lambda: (status := cluster.status()) and [status[n]["state"] for n in range(3)] == ["up", "up", "down"], "its death")
        ok(tidewater("table", "put", "t", numbers(folder / "second.csv", 2), "--cluster", cluster.addresses[0]))

        # The first returns with its old disk. It reaches both others, which still cannot reach each other.
        cluster.kill(0)
        shutil.rmtree(cluster.data(0))
        (folder / "backup").rename(cluster.data(0))
        time.sleep(10)
        cluster.heal()
        cluster.block([(1, 2), (2, 1)])
        # The worker that has the save has a slow disk, so it loses any race to be elected.
        (folder / "slow").touch()
        cluster.start(0)
        eventually(cluster.status, 30)
        (folder / "slow").unlink()
        cluster.heal()
        is_whole = eventually(lambda: [worker["state"] for worker in cluster.status().values()] == ["up"] * 3, 20)
        count = rows(cluster, "SELECT count(*) FROM t")
        expect(count == ["2"], f"a save of 2 rows was confirmed, and after the network has healed the table has {count[0]}"
                               + ("" if is_whole else ". The worker that has the save cannot rejoin"))


@case
def replaced_founders_do_not_found_a_second_cluster(folder):
    """Founders that are replaced with empty disks rejoin the cluster that still runs, and do not found another.

    See journal/bugs/second-cluster.md.
    """
    with Cluster(folder, 7) as cluster:
        everyone = cluster.addresses
        founders = ",".join(everyone[:3])
        cluster.peers = [everyone[:3]] * 7

        def start(*workers):
            for n in workers:
                cluster.launch(n)

        def cluster_id(addresses):
            done = tidewater("cluster", "status", "--json", "--cluster", addresses, "--leader-timeout", "20s")
            return json.loads(done.stdout)["cluster_id"] if done.returncode == 0 else None

        start(*range(7))
        cluster.found(0, 1, 2)
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 10), "--replicas", 4))
        cluster.kill(0, 1, 2)
        for n in range(3):
            shutil.rmtree(cluster.data(n))
        first = wait(lambda: cluster_id(",".join(everyone[3:])), "the survivors to elect a leader")
        start(0, 1, 2)
        time.sleep(10)
        # Each founder is asked alone, because a client refuses addresses of different clusters. One may exit with an error.
        now = [cluster_id(everyone[n]) for n in range(3) if not has_failed_cleanly(cluster.processes[n].poll())]
        read = tidewater("run", "SELECT count(*) FROM t", "--cluster", founders)
        expect(set(now) <= {first}, f"the survivors are cluster {first}, and the founders are now in {now}: {last_line(read)}")


@case
def a_local_cluster_grows_again_after_its_founders_were_drained(folder):
    """`cluster up` brings drained workers back into the same cluster, also if they were its founders.

    See journal/bugs/second-cluster.md.
    """
    def local(*words):
        return tidewater(*words, "--cluster", folder / "night")

    try:
        ok(local("cluster", "up", "--workers", 3, "--memory", "64MiB", "--cores", 1))
        ok(local("cluster", "up", "--workers", 6))
        ok(local("table", "put", "t", numbers(folder / "t.csv", 10)))
        for n in 1, 2, 3:
            ok(local("cluster", "drain", f"w{n}"))
            wait((folder / f"night/workers/{n}/left").exists, "the drain")
        time.sleep(1)
        grown = local("cluster", "up", "--workers", 6)
        read = local("run", "SELECT count(*) FROM t", "--format", "csv")
        expect(grown.returncode == read.returncode == 0 and read.stdout.split()[1:] == ["10"],
               f"`cluster up` exits with {grown.returncode}, and a query with {read.returncode}: {last_line(read)}")
    finally:
        local("cluster", "down")


@case
def an_old_copy_of_the_first_worker_does_not_lead_a_cluster_of_its_own(folder):
    """A backup of a worker, taken before its cluster grew from one worker to three, catches up before it answers.

    The case also holds if a cluster of one refuses to grow.

    See journal/bugs/copy-of-a-sole-member-led-alone.md.
    """
    def count(address):
        done = tidewater("run", "SELECT count(*) FROM t", "--format", "csv", "--cluster", address, "--leader-timeout", "10s")
        return done.stdout.split()[1:]

    with Cluster(folder, 3) as cluster:
        alone = Cluster(folder, 1)
        alone.spaces, alone.processes = cluster.spaces, cluster.processes
        alone.start(0)
        alone.ready()
        ok(alone.call("table", "put", "t", numbers(folder / "first.csv", 1)))
        time.sleep(1)
        shutil.copytree(cluster.data(0), folder / "backup")
        cluster.start(1, 2)
        wait(lambda: len(cluster.status()) > 1 or all(cluster.processes[n].poll() == 1 for n in (1, 2)), "an answer to the new workers")
        if len(cluster.status()) == 1:
            return expect("keeps its size" in (folder / "n1.log").read_text(), "the new worker does not say why it cannot join")
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "second.csv", 2)))
        cluster.kill(0)
        shutil.rmtree(cluster.data(0))
        (folder / "backup").rename(cluster.data(0))
        cluster.ready(1, 2)
        cluster.block([(0, 1), (1, 0), (0, 2), (2, 0)])
        cluster.start(0)
        apart = count(cluster.addresses[0])
        put = tidewater("table", "put", "u", folder / "second.csv", "--cluster", cluster.addresses[0], "--leader-timeout", "10s")
        cluster.heal()
        time.sleep(15)
        counts = [count(address) for address in cluster.addresses]
        has_arrived = tidewater("table", "show", "u", "--cluster", cluster.addresses[1]).returncode == 0
        expect(["1"] not in [apart, *counts] and (put.returncode != 0 or has_arrived),
               f"the table has 2 rows. The restored worker counts {apart}, and a save there exits with {put.returncode}. 15 s after "
               f"it can reach the others, they {'have' if has_arrived else 'lack'} that save, and the three addresses count {counts}")
        expect(counts[1:] == [["2"]] * 2 and (counts[0] == ["2"] or has_failed_cleanly(cluster.processes[0].poll())),
               f"the restored worker should have rejoined or exited, but the three addresses count {counts}")


@case
def a_cluster_whose_workers_have_all_moved_comes_back(folder):
    """A cluster comes back when its data folders are started at new addresses, with those addresses as `--peers`.

    docs/operations/failures.md says that a data folder may be copied to another machine. If a majority gets new addresses, as
    after a renumbering or a move to new machines, the workers call only the old ones for ever. Nothing is logged, and
    clients are advised to use `--trust-disk`, which does not help. Only the journal states this limit. It breaks
    promises 2.5 and 4.1.

    See journal/bugs/all-workers-moved.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 10)))
        cluster.kill(0, 1, 2)
        cluster.addresses[:] = [address.replace(":9000", ":9001") for address in cluster.addresses]
        cluster.start()
        def count():
            return cluster.call("run", "SELECT count(*) FROM t", "--format", "csv", "--leader-timeout", "40s")
        read = count()
        if all(has_failed_cleanly(process.poll()) for process in cluster.processes.values()):
            cluster.addresses[:] = [address.replace(":9001", ":9000") for address in cluster.addresses]
            cluster.start()
            read = count()
        expect(read.stdout.split()[1:] == ["10"], f"all three workers were started, and a query exits with {read.returncode}: {read.stderr[:120]}")


@case
def a_removed_founder_with_an_empty_folder_founds_no_second_cluster(folder):
    """Founders that were removed, and then return with empty folders and the same `--peers`, found no second cluster.

    It needs every founder to be retired and emptied, and no `--cluster-id`.

    See journal/bugs/second-cluster.md.
    """
    with Cluster(folder, 4, domains=[f"m{n}" for n in range(4)]) as cluster:
        cluster.peers, start = [cluster.addresses[:1]] * 4, cluster.launch

        def cluster_at(n):
            done = tidewater("cluster", "status", "--json", "--leader-timeout", "20s", "--cluster", cluster.addresses[n])
            return json.loads(done.stdout)["cluster_id"] if done.returncode == 0 else None

        for n in range(4):
            start(n)
        cluster.found(0, 1, 2, 3)
        cluster.ready()
        time.sleep(2)
        first, founder = cluster_at(1), cluster.status()[0]["id"]
        cluster.kill(0)
        time.sleep(8)
        ok(cluster.call("cluster", "remove", founder))
        shutil.rmtree(cluster.data(0))
        start(0)
        second = cluster_at(0)
        expect(second in (None, first), f"cluster {first} still runs, and its founder's address now serves {second}")


if __name__ == "__main__":
    main()
