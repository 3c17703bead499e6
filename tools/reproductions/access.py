"""What the gateway and the Spark plug-in let their users see."""

import http.client
import http.server
import json
import os
import socket
import subprocess
import sys
import threading

from fixtures import services
from fixtures.connecting import gateway
from fixtures.services import STAGED_BY_SPARK, fetch, parquet, part
from harness import case, expect, local_cluster, main, options


@case
def the_gateway_does_not_serve_its_local_clusters_key(folder):
    """A read-only user must not be able to select the key of a local cluster whose folder is under `--allow-path`.

    Bug: 854
    """
    with local_cluster(folder) as cluster:
        key = cluster[1] / "local-keys/local.key"

        def is_served(*more):
            with gateway(folder, cluster, "--read-only", "--allow-path", folder, "--paths-in-sql", *more) as query:
                assert query("SHOW TABLES") == []
                return max(key.read_text().split(), key=len) in str(query(f"SELECT * FROM '{key}#header=false'"))

        assert not is_served("--credentials", key.parent)
        expect(not is_served(), "expected a refusal, as with --credentials, and the result has the cluster's key")


@case
def the_gateway_sends_its_catalog_token_to_no_address_that_a_user_names(folder):
    """A read-only user who may name paths under `--allow-path` must not get the gateway's Iceberg token.

    Bug: 855
    """
    secret, received = "the-operators-dummy-catalog-token", []

    class Listener(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            received.append(self.headers.get("Authorization"))
            self.send_error(404)

        def log_message(self, *_):
            pass

    (folder / "open").mkdir()
    for name in ("open/a.csv", "closed.csv"):
        (folder / name).write_text("a\n1\n")
    flags = ["--read-only", "--allow-path", folder / "open", "--paths-in-sql"]
    with (http.server.HTTPServer(("127.0.0.1", 0), Listener) as listener, local_cluster(folder) as cluster,
          gateway(folder, cluster, *flags, env={"TIDEWATER_ICEBERG_TOKEN": secret}) as query):
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        assert query(f"SELECT * FROM '{folder}/open/a.csv'") == [(1,)]
        assert "--allow-path" in str(query(f"SELECT * FROM '{folder}/closed.csv'")) and not received
        query(f"SELECT * FROM 'any.table#catalog=http://127.0.0.1:{listener.server_port}'")
        listener.shutdown()
    expect(secret not in str(received), f"expected no token at the user's own address, which received {received}")


@case
def a_gateway_follows_no_link_out_of_a_tables_folder(folder):
    """A gateway that was given only `--table t=DIR` does not serve a file elsewhere that a link in DIR names.

    Bug: 856
    """
    parquet(folder / "inbox/a.parquet", v=["shared"])
    parquet(folder / "private/b.parquet", v=["private"]).chmod(0o600)
    with local_cluster(folder, workers=1) as cluster:
        def values(*flags):
            with services.gateway(folder, *cluster, "--table", f"t={folder}/inbox", *flags) as connection:
                assert fetch(connection, "SELECT v FROM t") == [("shared",)]
                (link := folder / "inbox/b.parquet").symlink_to(folder / "private/b.parquet")
                found = fetch(connection, "SELECT v FROM t")
                link.unlink()
                return found if isinstance(found, list) else []

        assert ("private",) not in values("--allow-path", folder / "inbox")
        found = values()
        expect(("private",) not in found, f"expected only the folder's own rows or a refusal, got {found}")


@case
def a_gateways_user_cannot_remember_a_path_that_is_spelled_like_a_table(folder):
    """Without `--paths-in-sql`, `LOCATION 'scans'` must be refused, although the gateway has a `--table` called scans.

    Bug: 857
    """
    for kind in ("public", "private"):
        (folder / "scans" / kind).mkdir(parents=True)
        (folder / "scans" / kind / "a.csv").write_text(f"id,part\n1,{kind}\n")
    with local_cluster(folder) as cluster, gateway(folder, cluster, "--table", "scans=scans/public") as query:
        assert query("SELECT part FROM scans") == [("public",)]
        assert "--paths-in-sql" in str(query("CREATE TABLE mine LOCATION './scans'"))
        query("CREATE TABLE mine LOCATION 'scans'")
        found = query("SELECT part FROM mine ORDER BY 1")
        expect(isinstance(found, Exception) or ("private",) not in found, f"expected a refusal, and the user read {found}")


@case
def the_gateway_lists_no_s3_prefix_outside_its_allowed_paths(folder):
    """A gateway's user must not learn the names of objects outside `--allow-path`, as they do not learn those of files.

    Bug: 858
    """
    for name in ("open/a.csv", "closed/customer=Acme/a.csv"):
        (file := folder / "s3/lake" / name).parent.mkdir(parents=True)
        file.write_text("a\n1\n")
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}", "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_REGION": "us-east-1"}
    words = [options.project / "target/tools/bin/s3s-fs", "--host=127.0.0.1", f"--port={port}", "--access-key=dummy", "--secret-key=dummy"]
    flags = ["--read-only", "--allow-path", "s3://lake/open", "--paths-in-sql"]
    with subprocess.Popen([*words, folder / "s3"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as store:
        try:
            with local_cluster(folder, env=env) as cluster, gateway(folder, cluster, *flags, env=env) as query:
                assert query("SELECT * FROM 's3://lake/open'") == [(1,)]
                assert "Acme" not in str(query(f"SELECT * FROM '{folder}/s3/lake/closed'"))
                found = query("SELECT * FROM 's3://lake/closed'")
                expect("Acme" not in str(found), f"expected a refusal that names no object, and got: {found}")
        finally:
            store.kill()


@case
def other_users_cannot_read_a_result_that_a_spark_cluster_stages(folder):
    """A result in `spark.tidewater.stagingDir` is not open to every user, also if Spark has executors.

    Bug: 859
    """
    import pyspark

    parquet(folder / "t/a.parquet", k=list(range(1000)))
    part(folder, "stage").chmod(0o1777)
    (home := part(folder, "home")).joinpath("RELEASE").touch()
    for name in "jars", "bin", "python":
        (home / name).symlink_to(f"{os.path.dirname(pyspark.__file__)}/{name}")
    jar = str(max(options.project.glob("target/spark/4.3/tidewater-spark-*.jar")))
    settings = {"spark.driver.extraClassPath": jar, "spark.executor.extraClassPath": jar, "spark.plugins": "tidewater.spark.TidewaterPlugin",
                "spark.sql.extensions": "tidewater.spark.TidewaterExtensions", "spark.tidewater.binary": str(options.binary),
                "spark.tidewater.fallback": "false", "spark.tidewater.timeout": "120s", "spark.tidewater.stagingDir": f"{folder}/stage",
                "spark.authenticate": "true", "spark.authenticate.secret": "dummy", "spark.network.crypto.enabled": "true",
                "spark.local.dir": str(folder), "spark.ui.enabled": "false", "spark.driver.extraJavaOptions": f"-Djava.io.tmpdir={folder}"}

    def open_files(master):
        variables = os.environ | {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_HOME": str(home), "SPARK_SCALA_VERSION": "2.13"}
        done = subprocess.run([sys.executable, "-B", "-c", STAGED_BY_SPARK, master, json.dumps(settings)], cwd=folder, env=variables,
                              umask=0o022, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0 and (files := json.loads(done.stdout.splitlines()[-1])), done.stderr[-1000:]
        return [[oct(mode)[-3:] for mode in modes] for modes in files if all(mode & 0o004 for mode in modes)]

    assert not open_files("local[1]")
    found = open_files("local-cluster[1,1,1024]")
    expect(not found, f"expected a private result, but its file and the folders above it have the modes {found}")


if __name__ == "__main__":
    main()
