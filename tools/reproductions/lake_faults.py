"""Lake tables whose storage or catalog refuses a request. Only "not found" means that something is absent."""

import os
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from fixtures import services
from fixtures.changing import Catalog, database
from fixtures.keeping import ONE_WORKER, Lake, refusing, said
from fixtures.services import s3
from fixtures.sharing import rest_catalog, spark_session
from harness import case, expect, main, sh, tidewater


@case
def a_refused_listing_does_not_hide_a_table(folder):
    """A listing that fails is an error. It never means that a table is absent, or that its folder has plain files.

    Bug: 2250
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")
        lake.run("CREATE TABLE t AS SELECT 1 AS n; INSERT OVERWRITE t SELECT 2")
        # Each client waits for its keys to be accepted again.
        with refusing(proxy, "night/t/_delta_log/", 400), ThreadPoolExecutor(3) as pool:
            calls = [pool.submit(lake.attempt, sql) for sql in ("SHOW TABLES", "SHOW SCHEMAS")]
            calls.append(pool.submit(tidewater, "run", "SELECT n FROM t", "--table", "t=s3://lake/night/t", *ONE_WORKER))
        outcomes = [it.result() for it in calls]
        expect(all("was refused" in it.stderr and it.returncode for it in outcomes), f"the statements gave {list(map(said, outcomes))}")
        assert lake.rows("SHOW TABLES") == ["t"]


@case
def an_unreadable_log_on_a_disk_does_not_hide_a_table(folder):
    """A folder that cannot be listed is not taken for one without a table.

    Bug: 2250
    """
    lake = Lake(folder / "lake")
    lake.run("CREATE TABLE t AS SELECT 1 AS n")
    (log := folder / "lake/t/_delta_log").rename(folder / "log")
    log.symlink_to(log)
    expect((done := lake.attempt("SHOW TABLES")).returncode != 0, f"SHOW TABLES gave {said(done)} and {done.stdout.split()}")


@case
def one_object_is_read_without_the_right_to_list(folder):
    """A table of one object needs no listing, so a refused one does not fail it."""
    with s3(folder) as proxy:
        (folder / "s3/lake/one.csv").write_text("n\n1\n")
        with refusing(proxy, "prefix="):
            done = tidewater("run", "SELECT n FROM t", "--table", "t=s3://lake/one.csv", "--format", "csv", *ONE_WORKER)
        expect(done.stdout.split() == ["n", "1"], said(done))


@case
def a_refused_listing_does_not_hide_a_nested_namespace(folder):
    """A catalog that refuses to list a namespace's children is not taken for one without nested namespaces.

    Bug: 2250
    """
    with services.rest_catalog(folder) as proxy:
        lake = Lake(proxy.url, "db")
        lake.run("CREATE SCHEMA lake.db.nested")
        with refusing(proxy, "parent=", 401):
            expect((done := lake.attempt("SHOW SCHEMAS")).returncode != 0, f"SHOW SCHEMAS gave {done.stdout.split()}")


@case
def an_unreadable_commit_does_not_let_a_late_delivery_undo_a_rollback(folder):
    """A late delivery that cannot read a Delta table's later commits writes nothing.

    Bug: 2055
    """
    with s3(folder) as proxy, database(folder) as db:
        output = "--output", "s3://lake/t", "--replace-partitions"
        table = db.having(t="s3://lake/t#format=delta")
        table.run("CREATE TABLE t PARTITIONED BY (day) TBLPROPERTIES ('delta.checkpointInterval' = '1') AS SELECT 1 AS n, 1 AS day")
        db.run("SELECT 2 AS n, 1 AS day", *output)
        job = db.run("SELECT 3 AS n, 1 AS day", "--detach").stdout.strip()
        # The store's times have whole seconds.
        time.sleep(1)
        table.run("RESTORE t TO VERSION AS OF 0; COMMENT ON TABLE t IS 'restored'; COMMENT ON TABLE t IS 'checked'")
        with refusing(proxy, f"/t/_delta_log/{2:020}.json"):
            late = tidewater("job", "wait", job, *output, *db.flags)
        expect((rows := table.rows("SELECT n FROM t")) == ["1"], f"`job wait` gave {said(late)}, and the restored row 1 has become {rows}")


@case
def a_schema_whose_reply_is_lost_is_not_reported_as_refused(folder):
    """CREATE SCHEMA and DROP SCHEMA in a REST catalog do not exit with 2 after they have made their change.

    Bug: 2044
    """
    with Catalog(folder) as catalog:
        handler, lake = catalog.proxy.RequestHandlerClass, Lake(catalog.url, "db")
        handler.do_DELETE = handler.forward

        def lose_one_reply(method, path, body):
            reply = catalog.send(method, path, body)
            if method == "GET":
                return reply
            catalog.answer = catalog.send
            return 503, b"{}"

        for words, code in ("CREATE SCHEMA", 4), ("DROP SCHEMA", 4), ("CREATE SCHEMA IF NOT EXISTS", 0), ("DROP SCHEMA IF EXISTS", 0):
            catalog.answer = lose_one_reply
            expect((done := lake.attempt(f"{words} lake.new")).returncode == code, f"{words} gave {said(done)}")
            assert ("new" in lake.rows("SHOW SCHEMAS")) == words.startswith("CREATE")


@case
def another_engines_commit_that_has_lost_its_last_line_is_noticed(folder):
    """A commit that was cut after a line is refused if Spark's checksum file or the metrics of `deltalake` count its files.

    Bug: 1916
    """
    from deltalake import write_deltalake

    lake = Lake(folder / "lake")
    for _ in range(2):
        write_deltalake(folder / "lake/rust", pa.table({"n": [1, 2], "day": [1, 2]}), partition_by=["day"], mode="append")
    with spark_session(folder) as spark:
        spark(f"CREATE TABLE delta.`{folder}/lake/spark` USING delta PARTITIONED BY (day) AS SELECT id AS n, id AS day FROM range(1, 3)")
        spark(f"INSERT INTO delta.`{folder}/lake/spark` VALUES (1, 1), (2, 2)")
    for name in ("rust", "spark"):
        assert lake.rows(f"SELECT n FROM {name}") == ["1", "1", "2", "2"]
        commit = folder / f"lake/{name}/_delta_log/{1:020}.json"
        commit.write_text("\n".join(commit.read_text().splitlines()[:-1]))
        expect("Restore" in (found := lake.rows(f"SELECT n FROM {name}")), f"the table of {name} gave {found}")


@case
def expired_keys_do_not_hide_the_table_that_a_folder_is_in(folder):
    """A folder within a lake table is not read as plain files because one listing above it was refused.

    Bug: 2250
    """
    with s3(folder) as proxy:
        Lake("s3://lake/night").run("CREATE TABLE t AS SELECT 1 AS n; INSERT OVERWRITE t SELECT 2")
        with refusing(proxy, "prefix=night/t/_delta_log/", 400):
            done = tidewater("run", "SELECT n FROM t", "--table", "t=s3://lake/night/t/tidewater-*/*.parquet", *ONE_WORKER)
        expect(done.returncode != 0, f"the outdated files gave {done.stdout}")


@case
def a_catalog_behind_tls_needs_a_trusted_certificate(folder):
    """The system's certificates are read once, and serve all of a statement's calls."""
    key, certificate = folder / "key.pem", folder / "certificate.pem"
    sh(f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key} -out {certificate} -subj /CN=catalog "
       "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE 2>/dev/null")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with rest_catalog(folder) as (url, _):
        proxy = services.Proxy(int(url.rsplit(":", 1)[1]))
        proxy.server.socket = context.wrap_socket(proxy.server.socket, server_side=True)
        with proxy:
            lake, trusting = Lake(proxy.url.replace("http:", "https:"), "db"), os.environ | {"SSL_CERT_FILE": str(certificate)}
            done = lake.attempt("CREATE TABLE t AS SELECT 1 AS n; SELECT n FROM t", env=trusting)
            expect(done.stdout.split() == ["n", "1"], said(done))
            done = lake.attempt("SELECT n FROM t")
            expect(done.returncode != 0 and "certificate" in done.stderr, said(done))


if __name__ == "__main__":
    main()
