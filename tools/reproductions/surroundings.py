"""Firewalls, unusual file systems and members that fail young."""

import json
import os
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, main, ok, sh, tidewater
from steps import machines, spawn, start


def slow_query(folder):
    pq.write_table(pa.table({"i": range(4_000_000)}), path := folder / "numbers.parquet")
    return f"SELECT count(DISTINCT md5(CAST(i AS STRING))) AS n FROM '{path}'"


@case
def a_client_leaves_a_connection_that_only_the_leader_has_seen_reset(folder):
    """A query ends with 0 on a healthy cluster, although a firewall has reset the leader's end of its connection.

    Bug: 1504
    """
    sql = slow_query(folder)
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()

        def is_running():
            return any(job["state"] == "running" for job in json.loads(ok(cluster.call("job", "list", "--json")).stdout))

        for _ in range(3):
            with spawn(cluster, "run", sql, "--leader-timeout", "10s", "--format", "csv") as client:
                while not is_running():
                    assert client.poll() is None, "the job has ended too soon"
                sh('nft "add table t; add chain t c { type filter hook input priority 0; }; '
                   'add rule t c tcp sport 9000 tcp flags & psh == psh reject with tcp reset"')
                time.sleep(0.5)
                sh("nft delete table t")
                rows, said = client.communicate(timeout=120)
            expect(client.returncode == 0 and "4000000" in rows, f"the client exited with {client.returncode}: {said[-200:]}")


@case
def a_file_system_without_a_size_is_not_full(folder):
    """A query runs although its cluster's folder is in a tmpfs of unlimited size, or in a ramfs.

    Bug: 1562
    """
    sql = slow_query(folder)
    for kind, flags in ("tmpfs", "-o size=0"), ("ramfs", ""):
        (scratch := folder / kind).mkdir()
        sh(f"mount -t {kind} {flags} {kind} {scratch}")
        try:
            done = tidewater("run", sql, "--format", "csv", "--memory", "64MiB", "--workers", "2", env=os.environ | {"TMPDIR": str(scratch)})
        finally:
            sh(f"umount -l {scratch}")
        expect(done.stdout.split() == ["n", "4000000"], f"{kind}: {done.stderr[-200:]}")


@case
def a_new_member_is_not_its_own_replacement(folder):
    """A fourth member that is down for 30 s just after it has joined keeps its place.

    Bug: 1554
    """
    with machines(folder, 4) as cluster:
        start(cluster, 0, 1, 2)
        cluster.found(0, 1, 2)
        cluster.ready()
        start(cluster, 3)
        cluster.ready()
        time.sleep(3)
        cluster.kill(3)
        time.sleep(30)
        members = cluster.status()
        assert members
        expect(3 in members, "the member was removed")


if __name__ == "__main__":
    main()
