"""Ordinary variations of the rollup: for each, a table and a query. `every_shape.py` times them."""

from dataclasses import dataclass, field
from pathlib import Path

import duckdb

import machine

ROWS_PER_FILE = 2_000_000

# A column is a function of the row `i` and its shipment `s`, so a seed always gives the same table.
MACROS = """
CREATE MACRO bits(x, salt) AS hash(xor(hash(x::BIGINT), hash(salt * 1000003 + {seed})));
CREATE MACRO unit(x, salt) AS (bits(x, salt) >> 11) / 9007199254740992.0::DOUBLE;
CREATE MACRO flat(x, salt, n) AS floor(unit(x, salt) * n)::BIGINT;
CREATE MACRO skewed(x, salt, n) AS floor(pow(n, unit(x, salt)))::BIGINT;
CREATE MACRO route(rank) AS (rank * 1103515245 % 2147483647)::INTEGER;
CREATE MACRO customer(rank) AS (bits(rank, 90) >> 24)::BIGINT;
CREATE MACRO depot(rank) AS 'DEP-' || lpad(rank::VARCHAR, 4, '0');
CREATE MACRO hub_or_depot(x) AS if(unit(x, 91) < 0.3, 'HUB-MEM', depot(flat(x, 92, 2000)));
CREATE MACRO or_null(x, salt, share, value) AS if(unit(x, salt) < share, NULL, value);
"""
COLUMNS = {
    "shipment_id": "(bits(s, 1) >> 1)::BIGINT",
    "scanned_at": "TIMESTAMP '2027-01-01' + to_milliseconds(i * 86400000 // {rows} + flat(i, 2, 60000))",
    "depot": "hub_or_depot(i)",
    "route_id": "route(skewed(s, 3, 200000))",
    "customer_id": "customer(skewed(s, 4, {rows} / 10))",
    "weight_g": "(49 + skewed(s, 5, 30000))::INTEGER",
    "charge": "((300 + flat(i, 6, 4700)) / 100)::DECIMAL(12, 2)",
}
SERVICE = "['ground', 'express', 'overnight', 'freight', 'return'][skewed(s, 7, 6)]"
ROLLUP = """\
SELECT route_id, depot, customer_id, GROUPING(route_id, depot, customer_id) AS level,
       count(*) AS scans, sum(weight_g) AS weight_g, sum(charge) AS charge,
       min(scanned_at) AS first_scan, max(scanned_at) AS last_scan,
       count(DISTINCT shipment_id) AS shipments
FROM scans
GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))"""
WIDE = """\
SELECT route_id, depot, customer_id, service, GROUPING(route_id, depot, customer_id, service) AS level,
       count(*) AS scans, count(*) FILTER (WHERE is_late) AS late,
       sum(charge) AS charge, sum(charge) FILTER (WHERE is_late) AS late_charge,
       sum(km) AS km, avg(km) AS mean_km, max(km) AS max_km,
       sum(celsius) AS celsius, avg(celsius) AS mean_celsius,
       min(celsius) AS min_celsius, max(celsius) AS max_celsius,
       min(scanned_at) AS first_scan, max(scanned_at) AS last_scan,
       count(DISTINCT shipment_id) AS shipments, count(DISTINCT courier_id) AS couriers
FROM scans
GROUP BY GROUPING SETS ((route_id), (depot), (customer_id), (depot, service))"""
CUBE = """\
SELECT depot, service, hour, GROUPING(depot, service, hour) AS level,
       count(*) AS scans, sum(charge) AS charge, count(DISTINCT shipment_id) AS shipments,
       count(DISTINCT customer_id) AS customers, count(DISTINCT route_id) AS routes
FROM (SELECT *, extract(hour FROM scanned_at)::INTEGER AS hour FROM scans)
GROUP BY CUBE (depot, service, hour)"""
LEDGER = """\
SELECT customer_id, route_id, GROUPING(customer_id, route_id) AS level, count(*) AS scans,
       sum(charge) AS charge, min(charge) AS least_charge, max(charge) AS most_charge,
       sum(tax) AS tax, max(tax) AS most_tax, sum(refund) AS refund, min(refund) AS least_refund,
       sum(charge) FILTER (WHERE weight_g > 1000) AS heavy_charge, avg(weight_g) AS mean_weight_g,
       count(DISTINCT shipment_id) AS shipments
FROM scans
GROUP BY ROLLUP (customer_id, route_id)"""
AUDIENCE = """\
SELECT hour, service, country, GROUPING(hour, service, country) AS level, count(*) AS scans, sum(weight_g) AS weight_g,
       count(DISTINCT customer_id) AS customers, count(DISTINCT device) AS devices
FROM (SELECT *, date_trunc('hour', scanned_at) AS hour FROM scans)
GROUP BY ROLLUP (hour, service, country)"""


@dataclass
class Shape:
    sql: str
    columns: dict[str, str] = field(default_factory=dict)
    # By default a shipment has about four scans, far apart.
    shipment: str = "flat(i, 0, {rows} / 4)"


SHAPES = {
    # The control, which is much like the sample table.
    "plain": Shape(ROLLUP),
    # One scan a shipment, no skew, and half as many groups as rows.
    "flat": Shape(ROLLUP, shipment="i", columns={
        "depot": "depot(flat(i, 8, 2000))",
        "route_id": "route(flat(s, 3, {rows} / 15))",
        "customer_id": "customer(flat(s, 4, {rows} / 2))",
    }),
    # A shipment is a UUID. Its scans, 12 on average, are consecutive and pass through about two depots.
    "together": Shape(ROLLUP, shipment="i // 24 * 2 + (i % 24 > flat(i // 24, 0, 23))::BIGINT", columns={
        "shipment_id": "md5(bits(s, 1)::VARCHAR)::UUID::VARCHAR",
        "depot": "hub_or_depot(s * 3 + i % 24 // 8)",
    }),
    # Four sets, two DISTINCT columns, FILTER, and nullable floats that use all their bits.
    "wide": Shape(WIDE, columns={
        "service": SERVICE,
        "courier_id": "flat(i, 9, 50000)::INTEGER",
        "is_late": "unit(i, 10) < 0.1",
        "km": "or_null(i, 11, 0.05, 0.5 + 800 * unit(i, 12))",
        "celsius": "or_null(i, 13, 0.2, (40 * unit(i, 14) - 5)::FLOAT)",
    }),
    # Three DISTINCT columns under a CUBE of small keys.
    "cube": Shape(CUBE, columns={"service": SERVICE}),
    # The customers of `plain`, as addresses of varying length that no template fits.
    "strings": Shape(ROLLUP, columns={
        "customer_id": "translate(left(md5(skewed(s, 4, {rows} / 10)::VARCHAR),"
                       " 10 + flat(skewed(s, 4, {rows} / 10), 15, 9)), '0123456789', 'ghilmnorst')"
                       " || ['@example.com', '@mail.example.org', '@example.net']"
                       "[1 + flat(skewed(s, 4, {rows} / 10), 16, 3)]",
    }),
    # Skewed customers as UUIDs, and shipments as codes of varying length.
    "ids": Shape(ROLLUP, columns={
        "shipment_id": "'shp_' || to_base((bits(s, 1) >> 1)::BIGINT >> flat(s, 17, 20), 36)",
        "customer_id": "md5(skewed(s, 4, {rows} / 10)::VARCHAR)::UUID::VARCHAR",
    }),
    # Nearly unique groups of two wide keys, with many sums and extremes of money. Some of it is in doubles.
    "ledger": Shape(LEDGER, columns={
        "tax": "(flat(i, 18, 90000) / 100)::DOUBLE",
        "refund": "or_null(i, 19, 0.7, (skewed(i, 20, 1000000) / 100)::DECIMAL(18, 2))",
    }),
    # Two skewed DISTINCT columns, one of strings, under a ROLLUP of small keys.
    "audience": Shape(AUDIENCE, columns={
        "service": SERVICE,
        "country": "skewed(s, 21, 200)::INTEGER",
        "device": "or_null(i, 22, 0.1, ['ios-', 'android-', 'web-'][1 + flat(s, 23, 3)] || skewed(s, 24, {rows} / 4))",
    }),
}


def generate(name: str, parent: Path, rows: int, seed: int) -> Path:
    """Writes a shape's table, unless an earlier run has."""
    folder = parent / f"{name}-{rows}-{seed}"
    if folder.exists():
        return folder
    shape = SHAPES[name]
    columns = ", ".join(f"{value} AS {column}" for column, value in (COLUMNS | shape.columns).items())
    unfinished = folder.with_suffix(".unfinished")
    unfinished.mkdir(parents=True, exist_ok=True)
    with duckdb.connect(config={"threads": len(machine.CORES)}) as database:
        database.execute("SET enable_progress_bar = false;" + MACROS.format(seed=seed))
        for number, start in enumerate(range(0, rows, ROWS_PER_FILE)):
            numbers = f"range({start}, {min(rows, start + ROWS_PER_FILE)}) AS t(i)"
            query = f"SELECT {columns} FROM (SELECT i, {shape.shipment} AS s FROM {numbers})"
            database.execute(f"COPY ({query.format(rows=rows)}) TO '{unfinished}/{number:05}.parquet'")
    return unfinished.rename(folder)
