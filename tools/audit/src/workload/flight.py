"""Runs one query through the gateway with ADBC. It exits as `tidewater run` would, and writes `output` on success."""

import os
import pathlib
import re
import sys

import pyarrow.parquet
from adbc_driver_flightsql import dbapi

EXIT_CODES = {"Aborted": 1, "InvalidArgument": 2, "ResourceExhausted": 3, "Unavailable": 4}
NO_SUCH_CODE = 5

uri, sql = sys.argv[1:]
keys = pathlib.Path(os.environ["TIDEWATER_CREDENTIALS"])
options = {
    "adbc.flight.sql.authorization_header": "Bearer " + (keys / "token").read_text().strip(),
    "adbc.flight.sql.client_option.tls_root_certs": (keys / "ca.pem").read_text(),
}
try:
    with dbapi.connect(uri, db_kwargs=options, autocommit=True) as connection, connection.cursor() as cursor:
        rows = cursor.execute(sql).fetch_arrow_table()
except Exception as error:
    print(error, file=sys.stderr)
    # An error in the middle of the rows comes through pyarrow, with its gRPC code only in the text.
    code = re.search(rf"\(({'|'.join(EXIT_CODES)});", str(error))
    sys.exit(EXIT_CODES[code[1]] if code else NO_SUCH_CODE)
os.mkdir("staged")
pyarrow.parquet.write_table(rows, "staged/0.parquet")
os.rename("staged", "output")
