"""An open bug of sampling a large table."""


import duckdb
from fixtures.services import fetch, gateway
from harness import expect, local_cluster, main, open_bug


@open_bug
def the_gateway_plans_a_distinct_count_by_computed_strings_of_a_large_table(folder):
    """The size of a table does not decide whether its rollup fits the gateway's planning memory.

    Bug: 2006
    Class: REFUSAL
    Promise: 16.7, 33.10
    Trigger: A `count(DISTINCT)` grouped by string expressions of about 150 bytes in all, over Parquet with about 15 million rows for each core, through a gateway with its defaults. That is plain use.
    Symptom: It is refused with "the query needs more than 512 MiB of memory outside the workers", although the plan would not be compact. Release 0.3.1 plans it, and so does this one on a smaller table or without the DISTINCT.
    Cause: `sample_keys` in crates/query/planner/src/key_sample.rs evaluates the keys of three million rows and keeps them all. The sample's limit of 48 MiB counts only the columns as read, which are dictionary codes.
    Fix: Limit the bytes of the evaluated keys too, and keep only the keys that can get ranks.
    """
    def write(name, rows):
        duckdb.sql(f"""COPY (
            SELECT (hash(i // 4) >> 20)::BIGINT AS shipment, (hash(i + 3) % 1000)::INT AS grams,
                   'Distribution centre ' || (hash(i + 1) % 30) || ', Unit 14, Riverside Industrial Estate, Northampton' AS depot,
                   'Customer account ' || (hash(i + 2) % 90) || ' Holdings Limited' AS customer
            FROM range({rows}) r(i)) TO '{folder / name}.parquet'""")
        return f"--table={name}={folder / name}.parquet"

    tables = write("small", 1_000_000), write("large", 16_000_000)
    sql = "SELECT depot || ' / ' || customer AS account, upper(depot) AS place, sum(grams), count(DISTINCT shipment) FROM {} GROUP BY ALL"
    with local_cluster(folder, workers=1, memory="1GiB") as cluster, gateway(folder, *cluster, *tables) as connection:
        assert len(fetch(connection, sql.format("small"))) == 2700, "the control"
        got = fetch(connection, sql.format("large"))
    expect(isinstance(got, list) and len(got) == 2700, f"expected 2700 rows, and got: {str(got)[:300]}")


if __name__ == "__main__":
    main()
