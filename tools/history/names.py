"""Tables and views that clients create, rename and drop, and the model that says what each name may then mean.

Names come in *groups* of two tables and two views. Each row is the tag of the statement that wrote it. Most of these statements
take no request id, so the outcome of a killed one stays unknown. A group is left after a few, which keeps the search short.
"""

from linearizable import Call

# Each name that exists, with its rows.
State = frozenset[tuple[str, tuple[int, ...]]]

FIRST: State = frozenset()
NAMES = {"TABLE": ["a", "b"], "VIEW": ["v", "w"]}
CALLS_PER_GROUP = 12
ROW = "SELECT CAST({tag} AS BIGINT) AS n"
CHANGES = {
    "create": f"CREATE {{kind}} {{name}} AS {ROW}",
    "replace": f"CREATE OR REPLACE {{kind}} {{name}} AS {ROW}",
    "rename": "ALTER {kind} {name} RENAME TO {other}",
    "drop": "DROP {kind} {name}",
    "insert": f"INSERT INTO {{name}} {ROW}",
    "overwrite": f"INSERT OVERWRITE {{name}} {ROW}",
}
OF_VIEWS = ["create", "replace", "rename", "drop"]
READS = ["SELECT n FROM {name}", "SELECT n * count(*) FROM {name} GROUP BY n"]
# It must print -2 * tag - 1, and leave alone any table of the cluster that has the name.
TEMPORARY = (
    "CREATE TEMPORARY TABLE {name} AS SELECT -{tag} AS n; INSERT INTO {name} VALUES (0), (-1); DELETE FROM {name} WHERE n = 0; "
    "UPDATE {name} SET n = n * 2 WHERE n = -{tag}; ALTER TABLE {name} RENAME TO {other}; "
    "CREATE TEMPORARY VIEW total AS SELECT sum(n) AS n FROM {other}; SELECT n FROM total"
)


def apply(state: State, change: Call) -> State | None:
    rows, name, row = dict(state), change["name"], (change["tag"],)
    match change["change"], name in rows:
        case ("create", False) | ("replace", _) | ("overwrite", True):
            rows[name] = row
        case "insert", True:
            rows[name] += row
        case "rename", True if change["other"] not in rows:
            rows[change["other"]] = rows.pop(name)
        case "drop", True:
            del rows[name]
        case _:
            return None
    return frozenset((name, tuple(sorted(tags))) for name, tags in rows.items())


def shows(state: State, read: Call) -> bool:
    """No table is ever empty, so a read without rows stands for a name that does not exist."""
    return dict(state).get(read["name"], ()) == tuple(sorted(n for (n,) in read["rows"]))
