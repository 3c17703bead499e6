"""The benchmark's queries, each in the form that suits each engine best."""

from dataclasses import dataclass

MEASURES = """count(*) AS scans, sum(weight_g) AS weight_g, sum(charge) AS charge,
    min(scanned_at) AS first_scan, max(scanned_at) AS last_scan"""
# The rollup's grouping sets, each with the columns that make it look like a part of the whole.
ROLLUP_SETS = {
    "route_id": "route_id, CAST(NULL AS STRING) AS depot, CAST(NULL AS BIGINT) AS customer_id, 3 AS level",
    "depot": "CAST(NULL AS INT) AS route_id, depot, CAST(NULL AS BIGINT) AS customer_id, 5 AS level",
    "customer_id": "CAST(NULL AS INT) AS route_id, CAST(NULL AS STRING) AS depot, customer_id, 6 AS level",
}
# Reads and decodes every column once: no engine that reads the input can be much faster.
FLOOR = """SELECT sum(shipment_id % 7), sum(epoch_us(scanned_at) % 7), sum(strlen(depot)),
    sum(route_id), sum(customer_id), sum(weight_g), sum(charge) FROM scans"""


@dataclass(frozen=True)
class Query:
    sql: str
    table: str = "scans"
    # One query for each grouping set. DuckDB is faster that way, and needs less memory.
    sets: tuple[str, ...] = ()

    @property
    def parts(self):
        return self.sets or (self.sql,)


def rollup(counted="shipment_id"):
    measures = f"{MEASURES}, count(DISTINCT {counted}) AS shipments"
    keys = ", ".join(ROLLUP_SETS)
    sets = ", ".join(f"({key})" for key in ROLLUP_SETS)
    return Query(
        f"SELECT {keys}, GROUPING({keys}) AS level, {measures}\nFROM scans GROUP BY GROUPING SETS ({sets})",
        sets=tuple(f"SELECT {columns}, {measures} FROM scans GROUP BY {key}" for key, columns in ROLLUP_SETS.items()),
    )


ROLLUP = rollup()

# Once rows are partitioned by shipment, Spark finds distinct ones where they are. Every branch names every key, in a
# HAVING that is always true, so that none is pruned and all three can share one scan and one shuffle.
SPARK_ROLLUP = " UNION ALL ".join(
    part.replace("FROM scans", "FROM (SELECT /*+ REPARTITION(shipment_id) */ * FROM scans)")
    + f" HAVING {' + '.join(f'count({other})' for other in ROLLUP_SETS if other != key)} >= 0"
    for key, part in zip(ROLLUP_SETS, ROLLUP.sets)
)

SEVERAL_DISTINCT = Query(f"""SELECT depot, {MEASURES},
    count(DISTINCT shipment_id) AS shipments, count(DISTINCT customer_id) AS customers,
    count(DISTINCT route_id) AS routes
FROM scans GROUP BY depot""")

NEAR_UNIQUE = Query("""SELECT shipment_id, charge,
    count(*) AS scans, sum(weight_g) AS weight_g, max(scanned_at) AS last_scan
FROM scans GROUP BY shipment_id, charge""")

# It reads every column, so that the floor is a fair yardstick.
FEW_GROUPS = Query(f"""SELECT depot, {MEASURES},
    max(shipment_id) AS last_shipment, count(route_id) AS routed, min(customer_id) AS first_customer
FROM scans GROUP BY depot""")

TPCH_Q1 = Query(
    """SELECT l_returnflag, l_linestatus,
    sum(l_quantity) AS sum_qty, sum(l_extendedprice) AS sum_base_price,
    sum(l_extendedprice * (1 - l_discount)) AS sum_disc_price,
    sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS sum_charge,
    avg(l_quantity) AS avg_qty, avg(l_extendedprice) AS avg_price, avg(l_discount) AS avg_disc,
    count(*) AS count_order
FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '90' DAY
GROUP BY l_returnflag, l_linestatus ORDER BY l_returnflag, l_linestatus""",
    table="lineitem",
)
