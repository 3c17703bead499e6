"""An Iceberg REST catalog for readers.

Iceberg's own server code in Spark's JVM loads each table and serializes every response. Only the routing and the
check of credentials are written here, and Iceberg's own client is tested against them too.
"""

import http.server
import threading
from urllib.parse import parse_qs, unquote, urlsplit

from py4j.protocol import Py4JJavaError
from pyspark.errors import PySparkException

CREDENTIAL, TOKEN = "night:hush", "granted"


def serve(spark, catalog_name):
    """Serves one of Spark's catalogs as the warehouse `night`, and returns the URL."""
    iceberg = spark._jvm.org.apache.iceberg
    catalog = iceberg.spark.Spark3Util.loadIcebergCatalog(spark._jsparkSession, catalog_name)
    responses = iceberg.rest.responses
    all_snapshots = iceberg.rest.RESTCatalogProperties.SnapshotMode.ALL

    def error(code, kind, message):
        response = responses.ErrorResponse.builder().responseCode(code).withType(kind).withMessage(message)
        return code, responses.ErrorResponseParser.toJson(response.build())

    def load_table(namespace, table):
        name = iceberg.catalog.TableIdentifier.parse(".".join([*unquote(namespace).split("\x1f"), unquote(table)]))
        try:
            return 200, responses.LoadTableResponseParser.toJson(iceberg.rest.CatalogHandlers.loadTable(catalog, name, all_snapshots))
        except (Py4JJavaError, PySparkException) as missing:
            assert "NoSuchTableException" in str(missing), missing
            return error(404, "NoSuchTableException", f"Table does not exist: {name}")

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            if self.path != "/v1/oauth/tokens":
                return self.reply(*error(406, "UnsupportedOperationException", "This catalog is read-only"))
            if ":".join(form["client_id"] + form["client_secret"]) != CREDENTIAL:
                return self.reply(*error(401, "NotAuthorizedException", "Unknown client"))
            granted = responses.OAuthTokenResponse.builder().withToken(TOKEN).withTokenType("bearer")
            self.reply(200, iceberg.rest.auth.OAuth2Util.tokenResponseToJson(granted.build()))

        def do_GET(self):
            url = urlsplit(self.path)
            match url.path.split("/")[2:]:
                case _ if self.headers["Authorization"] != f"Bearer {TOKEN}":
                    self.reply(*error(401, "NotAuthorizedException", "Unknown token"))
                case ["config"] if url.query == "warehouse=night":
                    config = responses.ConfigResponse.builder().withOverride("prefix", "n")
                    self.reply(200, responses.ConfigResponseParser.toJson(config.build()))
                case ["n", "namespaces", namespace, "tables", table]:
                    self.reply(*load_table(namespace, table))
                case _:
                    self.reply(*error(400, "BadRequestException", f"No route for {self.path}"))

        def reply(self, status, body):
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
