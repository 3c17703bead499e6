"""Tables that clients change with UPDATE, DELETE and MERGE, and the model that says what they may then hold.

Each table has a few *accounts*, which are rows of a key `k` and a value `v`. The changes do not commute, and none gives the same
values if it runs twice. So a read shows whether the changes took effect once each, one after another, in an order that respects real time.
"""

from linearizable import Call

State = frozenset[tuple[int, int]]

# The start of a table's name says what kind it is.
TABLES = ["accounts", "delta_accounts", "iceberg_accounts"]
KEYS = 12
MODULUS = 1_000_003
# No change matches the rows after the accounts, but every change must copy those that share its files. They are read as one sum.
ROWS = 20_000
CREATE = f"CREATE TABLE {{table}} AS SELECT i AS k, i AS v FROM range({ROWS}) AS numbers(i)"
READ = f"SELECT least(k, {KEYS}), sum(v) FROM {{table}} GROUP BY 1"
VIEW = "CREATE VIEW {table}_view AS SELECT k, v FROM {table}"
# These read the same through a view, and through a temporary copy.
INDIRECT_READS = [READ.format(table="{table}_view"), "CREATE TEMPORARY TABLE copy AS SELECT * FROM {table}; " + READ.format(table="copy")]
FIRST: State = frozenset([*((k, k) for k in range(KEYS)), (KEYS, sum(range(KEYS, ROWS)))])
IS_ACCOUNT = f"k >= 0 AND k < {KEYS}"
CHANGES = {
    "update": f"UPDATE {{table}} SET v = (v * 31 + {{tag}}) % {MODULUS} WHERE {IS_ACCOUNT} AND (k = 0 OR k % 3 = {{key}} % 3)",
    "total": f"UPDATE {{table}} SET v = ((SELECT sum(v) FROM {{table}} WHERE {IS_ACCOUNT}) + {{tag}}) % {MODULUS} WHERE k = {{key}}",
    "delete": "DELETE FROM {table} WHERE k = {key}",
    "merge": f"MERGE INTO {{table}} a USING (SELECT i AS k, i + {{tag}} AS v FROM range({{key}}, {KEYS}) AS numbers(i)) b ON a.k = b.k "
    "WHEN MATCHED AND a.v % 4 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = a.v + b.v WHEN NOT MATCHED THEN INSERT *",
    "insert": "INSERT INTO {table} VALUES (-{tag}, {tag})",
    "revise": f"UPDATE {{table}} SET v = (v * 31 + {{tag}}) % {MODULUS} WHERE k = {{key}}",
    "retract": "DELETE FROM {table} WHERE k = {key} AND v % 2 = {tag} % 2",
    "overwrite": f"INSERT OVERWRITE {{table}} SELECT k, CASE WHEN {IS_ACCOUNT} THEN (v * 37 + {{tag}}) % {MODULUS} ELSE v END FROM {{table}}",
    "optimize": "OPTIMIZE {table}",
}
# "reset" may or may not erase a concurrent insert, and a script takes no request id. So these need a table to themselves.
ALONE = {
    "reset": f"INSERT OVERWRITE {{table}} SELECT i, i + {{tag}} FROM range({KEYS}) AS numbers(i)",
    "staged": "CREATE TEMPORARY TABLE staged AS SELECT -{tag} AS k, {tag} AS v; INSERT INTO {table} SELECT * FROM staged",
}
# A change may overlook the row of a concurrent insert, so these get the key of one that was confirmed.
OF_INSERTS = ["revise", "retract"]


def apply(state: State, change: Call) -> State:
    rows, key, tag = dict(state), change["key"], change["tag"]
    accounts = {k: v for k, v in state if 0 <= k < KEYS}
    match change["change"]:
        case "update":
            rows |= {k: (v * 31 + tag) % MODULUS for k, v in accounts.items() if k == 0 or k % 3 == key % 3}
        case "total" if key in rows:
            rows[key] = (sum(accounts.values()) + tag) % MODULUS
        case "delete":
            rows.pop(key, None)
        case "merge":
            for k in range(key, KEYS):
                if (v := rows.pop(k, None)) is None or v % 4:
                    rows[k] = (v or 0) + k + tag
        case "overwrite":
            rows |= {k: (v * 37 + tag) % MODULUS for k, v in accounts.items()}
        case "reset":
            rows = {k: k + tag for k in range(KEYS)}
        case "insert" | "staged":
            rows[-tag] = tag
        case "revise" if key in rows:
            rows[key] = (rows[key] * 31 + tag) % MODULUS
        case "retract" if key in rows and rows[key] % 2 == tag % 2:
            del rows[key]
    return frozenset(rows.items())


def shows(state: State, read: Call) -> bool:
    return state == frozenset(map(tuple, read["rows"]))
