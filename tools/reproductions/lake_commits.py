"""Commits to Delta and Iceberg tables, beside rivals and with lost replies."""

import http.client
import http.server
import json
import shutil
import subprocess
import threading
import time

import pyarrow as pa
from fixtures import services
from fixtures.changing import SLOW, Catalog, beside, database, expect_serial, lossy_s3, said
from fixtures.services import answer, part, rest_catalog, rows, slow_input, tmpfs
from harness import case, expect, local_cluster, main, ok, options, sh, tidewater, wait


def repeated_commits(folder, *faults):
    """Changes 1 to 2 in a table for each fault: whether the commit is applied, whether the table is then renamed, and the
    status of the reply, which is that of a proxy's repetition. Yields each exit code, with the table's rows."""
    with database(folder) as db, Catalog(folder) as catalog:
        def answer(method, path, body):
            if catalog.awaited not in body:
                return catalog.send(method, path, body)
            catalog.answer = catalog.send
            if is_applied:
                assert catalog.send(method, path, body)[0] == 200
            if is_renamed:
                catalog.post("tables/rename", source={"namespace": ["db"], "name": name}, destination={"namespace": ["db"], "name": name + "_old"})
            return status, b""

        for number, fault in enumerate(faults):
            name, (is_applied, is_renamed, status) = f"t{number}", fault
            db.having(t=catalog.table(name)).run("CREATE TABLE t AS SELECT 1 AS id")
            catalog.answer = answer
            done = db.having(t=catalog.table(name)).attempt("UPDATE t SET id = id + 1")
            read = db.having(t=catalog.table(name + "_old" * is_renamed)).attempt("SELECT sum(id) AS n FROM t", "--format", "csv")
            yield done.returncode, read.stdout.split()[1:] or said(read)


@case
def a_repeated_commit_keeps_its_files_although_the_table_is_renamed(folder):
    """An Iceberg table stays readable if a proxy sends a commit twice, and the table is renamed just after.

    Bug: 1122
    """
    found = list(repeated_commits(folder, (True, False, 409), (True, True, 409)))
    expect(found == [(0, ["2"]), (4, ["2"])], f"the exit codes and the rows: {found}")


@case
def a_commit_keeps_its_files_if_its_repetition_is_refused(folder):
    """An Iceberg table stays readable if a proxy sends a commit twice, and the token expires in between.

    Bug: 1123
    """
    found = list(repeated_commits(folder, (False, False, 401), (True, False, 401), (True, False, 302), (True, True, 404)))
    expect(found == [(1, ["1"]), (0, ["2"]), (0, ["2"]), (4, ["2"])], f"the exit codes and the rows: {found}")


def renamed_creations(folder, *faults):
    """Creates a table for each fault: the status of the reply, and whether another table has taken the name. Before that reply, the
    table is created and renamed. Yields each exit code, the renamed table's rows, and whether the first name has a table."""
    with database(folder) as db, Catalog(folder) as catalog:
        def answer(method, path, body):
            if catalog.awaited not in body:
                return catalog.send(method, path, body)
            catalog.answer = catalog.send
            assert catalog.send(method, path, body)[0] == 200
            catalog.post("tables/rename", source={"namespace": ["db"], "name": name}, destination={"namespace": ["db"], "name": name + "_new"})
            if is_reused:
                own.run("CREATE TABLE t AS SELECT 8 AS id")
            return status, b""

        for number, fault in enumerate(faults):
            name, (status, is_reused) = f"t{number}", fault
            own = db.having(t=catalog.table(name))
            catalog.answer = answer
            done = own.attempt("CREATE TABLE t AS SELECT 7 AS id")
            read = db.having(t=catalog.table(name + "_new")).attempt("SELECT sum(id) AS n FROM t", "--format", "csv")
            yield done.returncode, read.stdout.split()[1:] or said(read), own.attempt("SELECT * FROM t").returncode == 0


@case
def a_created_iceberg_table_keeps_its_files_if_it_is_renamed(folder):
    """The files of an applied CREATE TABLE AS stay, although its reply is a failure and the table has another name by then.

    Bug: 1341
    """
    *found, conflict = renamed_creations(folder, (504, True), (401, False), (401, True), (409, True))
    wanted = [(4, ["7"], True), (4, ["7"], False), (4, ["7"], True)]
    expect(found == wanted and conflict[1] == ["7"], f"the exit codes and the rows: {found}, {conflict}")


@case
def an_iceberg_table_is_created_once(folder):
    """A creation is not sent again if its table may have been renamed, since the two tables would share their files.

    Bug: 1342
    """
    found = list(renamed_creations(folder, (504, False), (409, False)))
    expect(found == [(4, ["7"], False)] * 2, f"the exit codes, the rows and whether there is a second table: {found}")


@case
def a_repeated_creation_is_not_taken_for_a_lost_race(folder):
    """A CREATE TABLE AS that a proxy sends twice does not say that nothing ran, although another table has taken its name in between.

    Bug: 1343
    """
    [(code, *_)] = renamed_creations(folder, (409, True))
    expect(code in (0, 4), f"the table was created, and the exit code is {code}")


@case
def a_redirected_commit_is_not_taken_for_a_success(folder):
    """An INSERT that exits with 0 is in its Iceberg table, also if the catalog's address redirects to another.

    Bug: 691
    """
    with database(folder) as db, Catalog(folder) as catalog:
        class Moved(http.server.BaseHTTPRequestHandler):
            def redirect(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.send_response_only(301)
                self.send_header("Location", catalog.url + self.path)
                self.send_header("Content-Length", 0)
                self.end_headers()

            do_GET = do_POST = redirect

        moved = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Moved)
        threading.Thread(target=moved.serve_forever, daemon=True).start()
        direct, redirected = db.having(t=catalog.table("t")), db.having(t=f"db.t#catalog=http://127.0.0.1:{moved.server_port}")
        direct.run("CREATE TABLE t (id BIGINT); INSERT INTO t VALUES (1)")
        assert direct.rows("SELECT * FROM t") == ["1"]
        done = redirected.attempt("INSERT INTO t VALUES (2)", "--request-id", "night")
        moved.shutdown()
        found = direct.rows("SELECT * FROM t")
        expect(done.returncode != 0 or found == ["1", "2"], f"after {said(done)}, expected the rows 1 and 2, got {found}")


@case
def an_iceberg_merge_is_serializable_by_default(folder):
    """A MERGE beside an append adds no key twice, unless its Iceberg table asks for snapshot isolation.

    Bug: 882
    """
    merge = "MERGE INTO t USING (SELECT 2 AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
    with database(folder) as db, Catalog(folder) as catalog:
        def rows_with(name, properties):
            own = db.having(t=catalog.table(name))
            own.run("CREATE TABLE t AS SELECT 1 AS id")
            catalog.post(f"namespaces/db/tables/{name}", requirements=[], updates=[{"action": "set-properties", "updates": properties}])
            catalog.meanwhile = lambda: own.run("INSERT INTO t VALUES (2)")
            own.run(merge)
            return own.rows("SELECT * FROM t")

        assert rows_with("a", {"write.merge.isolation-level": "snapshot"}) == ["1", "2", "2"]
        found = rows_with("b", {"comment": "none"})
        expect(found == ["1", "2"], f"expected the keys 1 and 2, got {found}")


@case
def an_export_notices_a_delete_of_the_rows_that_it_copies(folder):
    """An `--output` that appends to the Delta table that it reads does not bring back rows that were deleted meanwhile.

    Bug: 704
    """
    with database(folder) as db:
        db = db.having(t="t#format=delta")
        db.run("CREATE TABLE t AS SELECT 1 AS day, 7 AS customer")
        done = beside(db, f"SELECT day + 1 AS day, customer FROM t WHERE {SLOW} > 0", lambda: db.run("DELETE FROM t WHERE customer = 7"), "--output", "t")
        left = db.rows("SELECT * FROM t")
        expect(left == [], f"after {said(done)}, expected no row of customer 7, got {left}")


@case
def a_commit_names_its_files_where_they_were_written(folder):
    """An UPDATE leaves its Iceberg table readable, although `write.data.path` is set while it runs.

    Bug: 692
    """
    with database(folder) as db, Catalog(folder) as catalog:
        def update_beside(name, key):
            own = db.having(t=catalog.table(name))
            own.run("CREATE TABLE t AS SELECT 1 AS id, 10 AS n")

            def other_writer():
                updates = [{"action": "set-properties", "updates": {key: str(folder / "elsewhere")}}]
                catalog.post(f"namespaces/db/tables/{name}", requirements=[], updates=updates)
                own.run("INSERT INTO t VALUES (2, 20)")

            catalog.meanwhile = other_writer
            return own.attempt("UPDATE t SET n = n + 1 WHERE id = 1"), own.attempt("SELECT * FROM t ORDER BY id", "--format", "csv")

        assert update_beside("plain", "comment")[1].stdout.split()[1:] == ["1,11", "2,20"]
        done, read = update_beside("moved", "write.data.path")
        wanted = ["1,11" if done.returncode == 0 else "1,10", "2,20"]
        expect(read.stdout.split()[1:] == wanted, f"the UPDATE gave {said(done)}; expected {wanted}, and reading gives {said(read)}")


@case
def an_insert_does_not_damage_the_table_that_has_taken_its_name(folder):
    """An INSERT fails or starts again if its Iceberg table is swapped for another by two renames.

    Bug: 693
    """
    with database(folder) as db, Catalog(folder) as catalog:
        db = db.having(t=catalog.table("t"), rebuilt=catalog.table("rebuilt"))
        db.run("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE rebuilt AS SELECT 5 AS id; INSERT INTO t VALUES (2)")
        assert db.rows("SELECT * FROM t") == ["1", "2"]

        def swap():
            for old, new in ("t", "retired"), ("rebuilt", "t"):
                catalog.post("tables/rename", source={"namespace": ["db"], "name": old}, destination={"namespace": ["db"], "name": new})

        catalog.meanwhile = swap
        done = db.attempt("INSERT INTO t VALUES (7)")
        read, wanted = db.attempt("SELECT * FROM t ORDER BY id", "--format", "csv"), ["5", "7"] if done.returncode == 0 else ["5"]
        expect(read.stdout.split()[1:] == wanted, f"the INSERT gave {said(done)}; expected {wanted}, and reading gives {said(read)}")


@case
def a_change_whose_pattern_comes_from_a_subquery_notices_a_rival(folder):
    """A lake change that planning needs a subquery's value for still restarts if the rows that it read have changed.

    Bug: 694
    """
    fill = "CREATE TABLE t PARTITIONED BY (depot) AS SELECT 'HUB-1' AS depot, 10 AS n"
    number = "INSERT INTO t SELECT 'HUB-1', max(n) + 1 FROM t WHERE regexp_like(depot, {})"
    serial = [[f"HUB-1,{n}" for n in range(10, 11 + runs)] for runs in range(3)]
    with database(folder) as db, Catalog(folder) as catalog:
        db.run("CREATE TABLE settings AS SELECT '^HUB' AS pattern")
        holds, message = expect_serial(catalog, db.having(t=catalog.table("a")), fill, number.format("'^HUB'"), serial)
        assert holds, message
        expect(*expect_serial(catalog, db.having(t=catalog.table("b")), fill, number.format("(SELECT pattern FROM settings)"), serial))


@case
def a_change_that_reads_the_main_branch_of_its_table_notices_a_rival(folder):
    """Two names of one Iceberg table with the same catalog address count as one table, also if one says `snapshot=main`.

    Bug: 695
    """
    with database(folder) as db, Catalog(folder) as catalog:
        def highest(name, suffix):
            own = db.having(t=catalog.table(name), source=catalog.table(name) + suffix)
            own.run("CREATE TABLE t PARTITIONED BY (slot) AS SELECT * FROM (VALUES (1, 10), (2, 10)) v(slot, n)")
            step, outcomes = "INSERT OVERWRITE t PARTITION (slot = {}) SELECT max(n) + 1 FROM source", []
            catalog.meanwhile = lambda: outcomes.append(own.attempt(step.format(2)).returncode)
            outcomes.append(own.attempt(step.format(1)).returncode)
            return [str(10 + outcomes.count(0))], own.rows("SELECT max(n) FROM t")

        assert highest("a", "") == (["12"], ["12"])
        wanted, found = highest("b", "&snapshot=main")
        expect(found == wanted, f"after the confirmed increments, expected {wanted}, got {found}")


@case
def a_merge_that_reads_its_iceberg_table_by_another_address_loses_no_update(folder):
    """Two confirmed increments both count, although each reads its table through an address with a trailing slash.

    Bug: 695
    """
    with local_cluster(folder) as cluster, rest_catalog(folder) as catalog:
        def increment_twice(name, address, moment):
            """The rival runs just before this one of the statement's requests for the table."""
            flags = [*cluster, "--table", f"t=db.{name}#catalog={catalog.url}", "--table", f"same=db.{name}#catalog={address}"]
            ok(tidewater("run", "CREATE TABLE t (id BIGINT, n BIGINT); INSERT INTO t VALUES (1, 0)", *flags[:-2]))
            words = ["run", "MERGE INTO t USING same ON t.id = same.id WHEN MATCHED THEN UPDATE SET n = same.n + 1", *flags]
            runs, loads = [], iter(range(1000))
            catalog.once(lambda method, path, _: "/tables/" in path and next(loads) == moment, lambda: runs.append(tidewater(*words)))
            runs.append(tidewater(*words))
            catalog.before = lambda *_: None
            return [str(sum(done.returncode == 0 for done in runs))], rows("SELECT n FROM t", *flags[:-2])

        def losses(name, address):
            counts = [increment_twice(f"{name}{moment}", address, moment) for moment in range(4)]
            return [f"through {address}, {confirmed[0]} increments were confirmed, and the counter is {found[0]}"
                    for confirmed, found in counts if confirmed != found][:1]

        assert not losses("alike", catalog.url)
        lost = losses("slash", f"{catalog.url}/") + losses("host", catalog.url.replace("127.0.0.1", "localhost"))
        expect(not lost, "; ".join(lost))


@case
def an_insert_that_reads_its_delta_table_through_a_bind_mount_adds_a_key_once(folder):
    """Two inserts of a missing key add it once, although they look for it through a second mount of the table.

    Bug: 695
    """
    from deltalake import write_deltalake

    def race(folder, second):
        write_deltalake(lake := part(folder, "lake"), pa.table({"id": [1]}))
        (folder / "link").symlink_to(lake)
        sh(f"mount --bind {lake} {part(folder, 'mount')}")
        try:
            words = ["run", "INSERT INTO t SELECT 2 WHERE 2 NOT IN (SELECT id FROM same)",
                     "--table", f"t={lake}", "--table", f"same={folder / second}", *cluster]
            calls, trace = "link,linkat,renameat2", folder / "trace"
            stall = ["strace", "-f", "-o", trace, "-P", lake / f"_delta_log/{1:020}.json", "-e", f"trace={calls}",
                     "-e", f"inject={calls}:delay_enter=8s:when=1", options.binary]
            with subprocess.Popen(list(map(str, [*stall, *words])), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as slow:
                wait(lambda: slow.poll() is not None or trace.exists() and ".json" in trace.read_text(), "the commit")
                codes = [tidewater(*words).returncode, slow.wait()]
            return codes, answer("SELECT id FROM t", lake, cluster)
        finally:
            sh(f"umount -l {folder}/mount")

    with local_cluster(folder) as cluster:
        assert race(part(folder, "linked"), "link") == ([0, 0], ["1", "2"])
        codes, found = race(part(folder, "mounted"), "mount")
        wanted = ["1", "2"] if 0 in codes else ["1"]
        expect(found == wanted, f"after the exit codes {codes}, expected the keys {wanted}, got {found}")


@case
def an_iceberg_insert_whose_reply_is_lost_applies_once(folder):
    """One run of an INSERT adds its row once, although its commit gets a 504 and its snapshot expires before it looks again.

    Bug: 696
    """
    with database(folder) as db, Catalog(folder) as catalog:
        def rows_after(name, expires):
            own = db.having(t=catalog.table(name))
            own.run("CREATE TABLE t AS SELECT 1 AS id")

            def lose_reply(method, path, body):
                answer = catalog.send(method, path, body)
                if b'"updates"' not in body:
                    return answer
                catalog.answer = catalog.send
                own.run("INSERT INTO t VALUES (3)")
                table = json.loads(catalog.send("GET", path, b"")[1])["metadata"]
                for old in {it["snapshot-id"] for it in table["snapshots"] if expires} - {table["current-snapshot-id"]}:
                    catalog.post(f"namespaces/db/tables/{name}", requirements=[], updates=[{"action": "remove-snapshots", "snapshot-ids": [old]}])
                return 504, b""

            catalog.answer = lose_reply
            return own.attempt("INSERT INTO t VALUES (2)"), own.attempt("SELECT * FROM t ORDER BY id", "--format", "csv")

        assert rows_after("a", False)[1].stdout.split()[1:] == ["1", "2", "3"]
        done, read = rows_after("b", True)
        expect(read.stdout.split()[1:] == ["1", "2", "3"], f"the INSERT gave {said(done)}; expected 1, 2, 3, and reading gives {said(read)}")


@case
def an_update_whose_reply_is_lost_applies_once(folder):
    """One run of an UPDATE applies once, although S3's reply to its commit is lost and the Delta table soon forgets ids.

    Bug: 699
    """
    import deltalake
    import pyarrow

    with lossy_s3(folder) as loses_reply, database(folder) as db:
        def increment(name, retention):
            deltalake.write_deltalake(folder / "s3/lake" / name, pyarrow.table({"n": [10]}),
                                      configuration={"delta.setTransactionRetentionDuration": f"interval {retention}"})
            own = db.having(t=f"s3://lake/{name}")
            loses_reply.set()
            return own.attempt("UPDATE t SET n = n + 1"), own.rows("SELECT * FROM t")

        assert increment("a", "1 days")[1] == ["11"]
        done, found = increment("b", "2 seconds")
        expect(found == ["11"] or done.returncode == 2 and found == ["10"], f"after {said(done)}, expected 10 + 1, got {found}")


@case
def two_loads_of_the_missing_partitions_add_them_once(folder):
    """Two INSERTs that each add the days that `partitions(t)` lacks leave a lake table as if one ran after the other.

    Bug: 702
    """
    fill = "CREATE TABLE t PARTITIONED BY (day) AS SELECT 1 AS day, 10 AS n"
    load = "INSERT INTO t SELECT * FROM (VALUES (1, 10), (2, 20)) v(day, n) WHERE day NOT IN (SELECT day FROM {})"
    serial = [["1,10"], ["1,10", "2,20"], ["1,10", "2,20"]]
    with database(folder) as db, Catalog(folder) as catalog:
        holds, message = expect_serial(catalog, db.having(t=catalog.table("a")), fill, load.format("t"), serial)
        assert holds, message
        expect(*expect_serial(catalog, db.having(t=catalog.table("b")), fill, load.format("partitions(t)"), serial))


@case
def a_delete_notices_an_export_that_copied_its_rows(folder):
    """A DELETE, and an `--output` that appends rows computed from the same Delta table, end as if one ran after the other.

    Bug: 704
    """
    copy = "SELECT day + 1 AS day, customer FROM t"
    with database(folder) as db:
        def left_beside(name, *rival):
            own = db.having(t=f"{name}#format=delta")
            own.run("CREATE TABLE t AS SELECT 1 AS day, 7 AS customer")
            ok(beside(own, f"DELETE FROM t WHERE customer = 7 AND {SLOW} > 0", lambda: own.attempt(*rival)))
            return own.rows("SELECT * FROM t")

        assert left_beside("a", f"INSERT INTO t {copy}") == []
        left = left_beside("b", copy, "--output", "b")
        expect(left == [], f"expected no row of customer 7, got {left}")


@case
def a_disk_that_fills_before_a_delta_commit_is_not_an_unknown_outcome(folder):
    """A change whose commit file could not even be written says that it failed, and does not exit with 4.

    Bug: 725
    """
    with tmpfs(folder / "disk", "1m") as disk, local_cluster(folder, workers=1) as cluster:
        flags = ("--table", f"t={disk}/t#format=delta", *cluster)
        ok(tidewater("run", "CREATE TABLE t (k BIGINT); INSERT INTO t VALUES (0)", *flags))
        for pages in range(6):
            (disk / "filler").unlink(missing_ok=True)
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 4096 * pages))
            done = tidewater("run", "INSERT INTO t VALUES (1)", *flags)
            if done.returncode == 0:
                break
            assert rows("SELECT * FROM t", *flags) == ["0"]
            expect(done.returncode in (1, 3), f"nothing was committed, so expected exit 1 or 3, got {services.said(done)}")


@case
def a_lake_change_is_not_starved_by_quicker_ones(folder):
    """A slow UPDATE of a Delta table commits although another client of the same cluster keeps making quick ones.

    Bug: 731
    """
    slow = f"UPDATE c SET n = n + ({services.SLOW.replace('700', '300')}) WHERE id = 1"
    with local_cluster(folder) as cluster:
        def update(seconds, *flags):
            flags = (*flags, *cluster)
            ok(tidewater("run", "CREATE TABLE c (id BIGINT, n BIGINT); INSERT INTO c VALUES (1, 0), (2, 0)", *flags))
            outcome, began = [], time.monotonic()
            words = ("run", slow, "--table", f"t={folder}/t.csv", *flags)
            (client := threading.Thread(target=lambda: outcome.append(tidewater(*words, timeout=seconds)))).start()
            while client.is_alive():
                tidewater("run", "UPDATE c SET n = n + 1 WHERE id = 2", *flags)
            return outcome[0].returncode, time.monotonic() - began

        slow_input(folder / "t.csv", 1)
        code, usual = update(120)
        assert code == 0
        code, seconds = update(max(40, 6 * usual), "--table", f"c={folder}/lake#format=delta")
        expect(code == 0, f"a cluster table is updated in {usual:.0f} s, and the Delta table was not after {seconds:.0f} s")


@case
def two_clients_can_create_one_iceberg_table_if_it_does_not_exist(folder):
    """`CREATE TABLE IF NOT EXISTS` succeeds in Iceberg, whenever another client creates the table.

    Bug: 732
    """
    create = "CREATE TABLE IF NOT EXISTS t (id BIGINT)"
    with database(folder) as db, Catalog(folder) as catalog:
        assert [it.returncode for it in catalog.race(db.having(t=catalog.table("a")), create)] == [0, 0]
        catalog.awaited = b'"stage-create"'
        done, _ = catalog.race(db.having(t=catalog.table("b")), create)
        expect(done.returncode == 0, f"expected exit 0; got {said(done)}")


@case
def an_iceberg_partition_value_may_be_longer_than_a_folders_name(folder):
    """An Iceberg table with a partition value of 300 bytes can be changed.

    Bug: 1134
    """
    with database(folder) as db, Catalog(folder) as catalog:
        db = db.having(t=catalog.table("t"))
        done = db.attempt("CREATE TABLE t PARTITIONED BY (p) AS SELECT 1 AS n, repeat('ø', 150) AS p; UPDATE t SET n = 2")
        expect(done.returncode == 0 and db.rows("SELECT n FROM t WHERE p = repeat('ø', 150)") == ["2"], said(done))


if __name__ == "__main__":
    main()
