"""Reads from a Tidewater cluster into pandas, Polars and DuckDB. docs/guide/flight-sql.md explains how to set one up.

    python examples/analyst.py grpc://127.0.0.1:7441 token
"""

import sys
from pathlib import Path

import duckdb
import pandas
import polars
from adbc_driver_flightsql import dbapi

uri, token_file = sys.argv[1:]
bearer = {"adbc.flight.sql.authorization_header": "Bearer " + Path(token_file).read_text().strip()}

with dbapi.connect(uri, db_kwargs=bearer, autocommit=True) as connection, connection.cursor() as cursor:
    print("The columns of scans:", *connection.adbc_get_table_schema("scans").names)

    # The cluster aggregates, and only the totals come here.
    busiest = """
        SELECT depot, count(*) AS scans, count(DISTINCT shipment_id) AS shipments
        FROM scans GROUP BY depot ORDER BY scans DESC LIMIT 3"""
    print(pandas.read_sql(busiest, connection))

    # Last night's saved totals need no job.
    one_depot = "SELECT depot, scans, charge FROM totals WHERE depot = ?"
    print(polars.read_database(one_depot, connection, execute_options={"parameters": ["HUB-MEM"]}))

    # A result of any size can be taken a batch at a time. DuckDB adds what Tidewater lacks, such as a median.
    shipments = cursor.execute("SELECT count(*) AS scans FROM scans GROUP BY shipment_id").fetch_record_batch()
    print(duckdb.sql("SELECT count(*) AS shipments, median(scans) AS median_scans FROM shipments"))
