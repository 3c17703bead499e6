"""Space under leaders that keep changing."""

import time

from harness import case, expect, main, ok, wait
from steps import machines, start


@case
def a_dropped_table_frees_its_space_although_the_leader_keeps_changing(folder):
    """The files of a dropped table that nobody reads are gone within a minute, although the leader restarts every few seconds.

    Bug: 1505
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()

        def files():
            return [path for n in range(3) for path in (cluster.data(n) / "files").iterdir()]

        def restart_the_leader():
            cluster.kill(leader := cluster.leader())
            start(cluster, leader)
            cluster.ready()

        ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t"))
        wait(lambda: not files(), "the control's files to go", 20)
        ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS n"))
        restart_the_leader()
        ok(cluster.call("run", "DROP TABLE t"))
        deadline = time.monotonic() + 60
        while (left := len(files())) and time.monotonic() < deadline:
            time.sleep(5)
            restart_the_leader()
        wait(lambda: not files(), "the files to go under a lasting leader", 40)
        expect(not left, f"a minute after DROP TABLE, {left} replicas were still there")


if __name__ == "__main__":
    main()
