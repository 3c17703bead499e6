"""The requests that clients make."""

import contextlib
import random
import shutil
import signal
import time

import accounts
import names
from lab import READ_ONLY_TOKEN, STEP_FAULTS, listing
from workload import COMPOUND, DAILY, PLANS, PRIORITIES, QUERIES, REPLACED_UNDER_INSERTS, ROLLUP_FILE, TABLES, VIEWS, sql_of


class Client:
    """One client. Each method makes one request, with its retries, and records every call that it took.

    A call's `outcome` is what it told the client: "ok", "nothing" if this call published nothing, "failed" if the
    request's job has failed for good, or "unknown".
    """

    def __init__(self, lab, reference, name, is_rough=True):
        self.lab, self.reference, self.name, self.is_rough = lab, reference, name, is_rough
        self.random, self.earlier = random.Random(f"{lab.args.seed}/{name}"), []
        self.unsettled_rollup = self.unsettled_change = None

    def chance(self, probability):
        return self.is_rough and self.random.random() < probability

    def source(self, text, tag=0, **names):
        """Returns the words of a `run` that reads the scans either from files or from the cluster."""
        if "{scans}" not in text:
            return [sql_of(text, tag, **names)]
        plan = self.random.choice(PLANS) + ([] if self.lab.args.old else self.random.choice(PRIORITIES))
        if self.random.random() < 0.5:
            return [sql_of(text, tag, **names), *plan]
        return [sql_of(text, tag, scans="files", **names), "--table", f"files={self.lab.folder / 'scans'}", *plan]

    def call(self, fields, *words, printed=False, folder=None, outcomes=None, gentle=False, disturb=None, **options):
        """Reads back the rows that the command prints, or those that it writes to `folder`."""
        lab, listings = self.lab, []
        if not gentle and self.chance(0.14):
            how = self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT, signal.SIGSTOP])
            disturb = how, self.random.expovariate(1 / self.random.choice([0.15, 1, 3])), self.random.choice([0.5, 4, 4, 18])
        elif not gentle and not lab.args.old and self.chance(0.1):
            options["fault"] = self.random.choice(STEP_FAULTS), self.random.randint(1, 40)
        if not gentle and self.chance(0.12):
            words, fields = (*words, "--leader-timeout", "2s"), {**fields, "impatient": True}

        def watch():
            if not listings and (found := listing(folder)):
                listings.append(found)

        output = lab.scratch() if printed else None
        fields = self.announce(fields, words)
        result, out = lab.call(
            *words,
            *(["--format", "arrow"] if printed else []),
            disturb=disturb,
            output=output,
            watch=folder and watch,
            binary=self.random.choice(lab.client_binaries),
            **options,
        )
        result["outcome"] = {0: "ok", 1: "nothing", 2: "nothing", 3: "nothing", **(outcomes or {})}.get(result["exit"], "unknown")
        if printed:
            if result["exit"] == 0:
                result["seen"] = self.digest_stream(output)
            output.unlink()
        if fields.keys() & {"accounts", "names", "lake", "script"} and "change" not in fields and result["exit"] == 0:
            result["rows"] = [list(map(int, line.split(b","))) for line in out.splitlines()[1:]]
        if "names" in fields and "change" not in fields and result["exit"] == 2:
            result["rows"] = []
        if folder and (result["exit"] == 0 or listing(folder)):
            result["seen"] = self.reference.digest_folder(folder)
            result["grew"] = bool(listings) and listings[0] != listing(folder)
        if folder:
            shutil.rmtree(folder, ignore_errors=True)
        if fields.get("table") == "ledger" and "effect" in fields and result["outcome"] == "ok" and "job" in result:
            machines = [[*map(lab.cluster.data, machine)] for machine in lab.machines] + [[data] for data in lab.spare_folders]
            result["disks"] = sum(
                any(result["job"] in name for data in folders for name in listing(data / "files")) for folders in machines
            )
        lab.record("call", client=self.name, **fields, **result)
        return result

    def announce(self, fields, words):
        """Records that a call begins, so that the checker knows of one that never ends."""
        fields = {**fields, "serial": next(self.lab.serials)}
        self.lab.record("sent", **fields, words=list(map(str, words)))
        return fields

    def digest_stream(self, path):
        import pyarrow

        try:
            return self.reference.digest(pyarrow.ipc.open_stream(path.read_bytes()).read_all())
        except (pyarrow.ArrowException, OSError) as error:
            return [["", f"unreadable: {error}", [-1]]]

    def request(self, fields, words, **more):
        """Makes a request with an id, and repeats it as a scheduler would: while its outcome is unknown, and sometimes at once."""
        fields = {**fields, "request": f"request-{fields['tag']}"}
        words = ["run", *words, "--request-id", fields["request"]]
        twin = (
            self.chance(0.15) and "folder" not in more and self.lab.thread(lambda: self.call(fields, *words, gentle=True, **more))
        )
        for _ in range(6):
            if (result := self.call(fields, *words, **more))["outcome"] != "unknown":
                break
        if twin:
            twin.join()
        # A late retry of a rollup is rightly refused, because another request has replaced its input.
        if result["outcome"] == "ok" and "effect" in fields and fields["table"] != "rollup_ledger":
            self.earlier.append((fields, words))
        return result

    def new(self, queries, **fields):
        fields.update(tag=next(self.lab.tags), query=self.random.choice(queries))
        return fields, self.source(QUERIES[fields["query"]], fields["tag"])

    def query(self):
        fields, words = self.new([name for name in QUERIES if name != "entry-values"])
        more = {"printed": True}
        if self.random.random() < 0.5:
            more = {"folder": self.lab.folder / "out" / str(fields["tag"])}
            words += ["--output", more["folder"], *(["--partition-by", "day"] if fields["query"] in DAILY else [])]
        if self.random.random() < 0.15:
            self.request(fields, words, **more)
        else:
            self.call(fields, "run", *words, **more)

    def write(self, table, effect):
        fields, (sql, *flags) = self.new(TABLES[table], table=table, effect=effect)
        ends_with_job = fields["query"] != "entry-values"
        if effect == "replace" and self.chance(0.25):
            self.reference.write(fields["query"], fields["tag"], folder := self.lab.scratch())
            result = self.call(fields, "table", "put", table, folder)
            shutil.rmtree(folder)
            return result
        if effect == "replace" and ends_with_job and self.random.random() < 0.6:
            words = [sql, *flags, "--save", table]
        else:
            verb = {"replace": "CREATE OR REPLACE TABLE {} AS", "create": "CREATE TABLE {} AS", "insert": "INSERT INTO {}"}[
                effect
            ]
            words = [f"{verb.format(table)} {sql}", *flags]
        if not ends_with_job or table in REPLACED_UNDER_INSERTS or not self.chance(0.6):
            return self.call(fields, "run", *words)
        if self.chance(0.7):
            return self.request(fields, words)
        fields["request"] = f"request-{fields['tag']}"
        named = "--request-id", fields["request"]
        if self.call(fields, "run", *words, *named, "--detach", outcomes={0: "unknown"})["exit"] == 0:
            if self.chance(0.6):
                time.sleep(self.random.expovariate(1 / 0.7))
                self.call({**fields, "cancels": True}, "job", "cancel", *named, outcomes=dict.fromkeys(range(4), "unknown"))
            self.call({**fields, "accepted": True}, "job", "wait", *named, outcomes={1: "failed", 2: "unknown", 3: "unknown"})

    def save(self):
        self.write(self.random.choice(["totals", "totals", "shipments", "depots"]), "replace")

    def insert(self):
        self.write("ledger", "insert")

    def compact(self):
        """Inserts into a ledger that is also compacted."""
        if self.random.random() < 0.85:
            return self.write("compacted_ledger", "insert")
        self.call(
            {"table": "compacted_ledger"},
            "run",
            "CREATE OR REPLACE TABLE compacted_ledger AS SELECT * FROM compacted_ledger",
        )

    def rewrite(self, table, query, **fields):
        """Returns a request that replaces a ledger with its own rows and some more. To a reader, that is an insert."""
        fields, (sql, *flags) = self.new([query], table=table, effect="insert", rewrites=True, **fields)
        rows = f"SELECT * FROM {table} UNION ALL {sql}"
        if query == "entry-values":
            return fields, [f"CREATE OR REPLACE TABLE {table} AS {rows}"]
        return fields, [f"SELECT tag, k, max(n) AS n FROM ({rows}) GROUP BY tag, k", *flags, "--save", table]

    def compact_with_mark(self, **fields):
        """A compaction that adds rows of its own, which show whether one that reported a conflict was published."""
        fields, words = self.rewrite("compacted_ledger", self.random.choice(TABLES["compacted_ledger"]), **fields)
        self.call(fields, "run", *words)

    def roll_up(self):
        """Adds a day to running totals, and retries. One client does this, and settles each request before the next."""
        fields, words = self.unsettled_rollup or self.rewrite("rollup_ledger", "entry")
        outcome = self.request(fields, words)["outcome"]
        if outcome == "ok":
            self.request({**fields, "repeat": True}, words)
        self.unsettled_rollup = (fields, words) if outcome == "unknown" else None

    def revisit(self):
        """Saves a table and queries it, inserts into it, and then asks for the results of the first two jobs again."""
        saved, save = self.new(["entry"])
        table, named = f"result_{saved['tag']}", ("--request-id", f"request-{saved['tag']}")
        save = ["run", *save, "--save", table, *named]
        query = ["run", f"SELECT tag, k, max(n) AS n FROM {table} GROUP BY tag, k", "--request-id", f"query-{saved['tag']}"]
        added, (sql, *flags) = self.new(["entry"])
        if (
            self.call(saved, *save, gentle=True)["exit"] == 0
            and self.call(saved, *query, printed=True, gentle=True)["exit"] == 0
            and self.call(added, "run", f"INSERT INTO {table} {sql}", *flags, gentle=True)["exit"] == 0
        ):
            self.call(saved, "job", "wait", *named, printed=True, gentle=True)
            folder = self.lab.folder / "out" / table
            self.call(saved, *save, "--output", folder, folder=folder, gentle=True)
            self.call({"reuses": True}, *query, gentle=True)
        self.call({}, "run", f"DROP TABLE IF EXISTS {table}", gentle=True)

    def interrupt(self):
        """Times a write, and then aims Ctrl-C at the end of others like it, where they commit."""
        table, query = self.random.choice([("ledger", "entry-values"), ("ledger", "entry"), ("delta-ledger", "entry")])
        disturb, seconds = None, None
        for _ in range(4):
            fields, (sql, *flags) = self.new([query], table=table, effect="insert")
            words = [f"INSERT INTO ledger {sql}"] if table == "ledger" else [sql, "--output", self.lab.folder / "out" / table]
            result = self.call(fields, "run", *words, *flags, gentle=True, disturb=disturb)
            seconds = seconds or result["end"] - result["start"]
            disturb = signal.SIGINT, seconds * self.random.uniform(0.6, 1), 0

    def break_output(self):
        """Inserts with a standard output that cannot be written. The command may fail, but its exit code must be true."""
        fields, (sql, *flags) = self.new(["entry"], table="ledger", effect="insert")
        insert, broken = f"INSERT INTO ledger {sql}", self.random.choice(["closed pipe", "full disk"])
        if self.random.random() < 0.6:
            self.call(fields, "run", f"SELECT 1; {insert}", *flags, gentle=True, broken_output=broken)
        else:
            self.call(fields, "run", insert, *flags, "--detach", gentle=True, broken_output=broken, outcomes={0: "unknown"})

    def reuse_in_delta(self):
        """Appends to a Delta table, with or without the cluster, and then sends another request under the same id."""
        is_offline = self.random.random() < 0.5
        request = f"append-{next(self.lab.serials)}"
        for reuses in (False, True):
            fields, words = self.new(
                ["entry-values" if is_offline else "entry"], table="delta-ledger", effect="insert", reuses=reuses
            )
            words += ["--output", self.lab.folder / "out" / "delta-ledger", "--request-id", request]
            if self.call(fields, "run", *words, gentle=True, offline=is_offline)["exit"] != 0:
                break

    def replace_partitions(self):
        """Replaces partitions of a plain folder under a request id, which `repeat` sends again after later replacements."""
        fields, words = self.new(DAILY, table="days", effect="partitions")
        words += ["--output", self.lab.folder / "out" / "days", "--output-format", "parquet"]
        self.request(fields, [*words, "--partition-by", "day", "--replace-partitions"])
        self.repeat()
        self.read_export("days/day=2")

    def rewrite_plain_folder(self):
        """Asks to replace partitions of a plain folder from that folder. Readers would find a tag that nobody wrote."""
        if self.lab.has_old_clients():
            return  # Release 0.2 allows it.
        days = self.lab.folder / "out" / "days"
        sql = "SELECT -tag AS tag, day, k, max(n) AS n FROM days GROUP BY 1, day, k"
        output = "--output", days, "--output-format", "parquet", "--partition-by", "day", "--replace-partitions"
        self.call({"exits": [1, 2, 3, 4], "promises": "2.7"}, "run", sql, f"--table=days={days}", *output, gentle=True)

    def abandon_export(self):
        """Times an export, and kills others like it. Compares the state that the cluster shows for each with its folder."""
        disturb, seconds = None, None
        for _ in range(4):
            fields, words = self.new(["entry"])
            folder, named = self.lab.folder / "out" / str(fields["tag"]), ("--request-id", f"request-{fields['tag']}")
            result = self.call(fields, "run", *words, "--output", folder, *named, gentle=True, disturb=disturb)
            if job := self.lab.ask("job", "show", *named)[1]:
                seen = self.reference.digest_folder(folder)
                self.lab.record("shown", **fields, state=job["state"], job_state=job.get("job_state"), seen=seen)
            shutil.rmtree(folder, ignore_errors=True)
            seconds = seconds or result["end"] - result["start"]
            disturb = signal.SIGKILL, seconds * self.random.uniform(0.5, 1), 0

    def on_accounts(self, text, table, **values):
        places = {"delta": f"{self.lab.folder}/out/{table}#format=delta", "iceberg": f"db.{table}#catalog={self.lab.catalog_url}"}
        return [text.format(table=table, **values), *(f"--table={table}={place}" for kind, place in places.items() if table.startswith(kind))]

    def new_change(self, table, change):
        fields = {"accounts": table, "change": change, "tag": next(self.lab.tags), "key": self.random.randrange(1, accounts.KEYS)}
        if change in accounts.OF_INSERTS and (inserted := self.lab.inserted[table][-3:]):
            fields["key"] = self.random.choice(inserted)
        return fields, self.on_accounts((accounts.CHANGES | accounts.ALONE)[change], table, **fields)

    def change(self):
        """Sends an UPDATE, a DELETE, a MERGE or the like, and repeats it until a try that was left alone gives its outcome."""
        table, change = self.random.choice(accounts.TABLES), self.random.choice([*accounts.CHANGES, "update", "merge", "insert"])
        fields, words = self.unsettled_change or self.new_change(table, change)
        result = self.request(fields, words)
        if result["outcome"] == "ok" and fields["change"] == "insert":
            self.lab.inserted[fields["accounts"]].append(-fields["tag"])
        self.unsettled_change = (fields, words) if result["outcome"] == "unknown" or "disturbed" in result else None

    def read_accounts(self, table=None):
        text = accounts.READ if table else self.random.choice([accounts.READ, *accounts.INDIRECT_READS])
        table = table or self.random.choice(accounts.TABLES)
        self.call({"accounts": table}, "run", *self.on_accounts(text, table), "--format", "csv")

    def change_name(self):
        """Creates, renames, drops or writes to a name that other clients use too, and reads both names of its kind."""
        group = f"shared{next(self.lab.name_calls) // names.CALLS_PER_GROUP}"
        kind = self.random.choice(["TABLE", "TABLE", "VIEW"])
        change = self.random.choice([*(names.CHANGES if kind == "TABLE" else names.OF_VIEWS), "replace", "rename"])
        letters = self.random.sample(names.NAMES[kind], 2)
        self.send_name_change(group, kind, change, *letters)
        for letter in letters:
            self.read_name(group, letter)
        if self.chance(0.3):
            self.use_temporary_names(group, *letters)

    def send_name_change(self, group, kind, change, name, other, **options):
        fields = {"names": group, "change": change, "tag": next(self.lab.tags), "name": f"{group}_{name}", "other": f"{group}_{other}"}
        # Another client may have taken or removed a name.
        races = {"exits": [0, 1, 2, 4], "promises": "5.3"} if self.is_rough else {}
        return self.call(fields | races, "run", names.CHANGES[change].format(kind=kind, **fields), **options)

    def read_name(self, group, letter):
        fields = {"names": group, "name": f"{group}_{letter}"}
        self.call(fields, "run", self.random.choice(names.READS).format(**fields), "--format", "csv")

    def use_temporary_names(self, group, name, other):
        """A temporary name is refused if a lasting table has it."""
        tag = next(self.lab.tags)
        script = names.TEMPORARY.format(tag=tag, name=f"{group}_{name}", other=f"{group}_{other}")
        result = self.call({"script": tag, "exits": [0, 1, 2, 4], "promises": "5.3"}, "run", script, "--format", "csv")
        if result["exit"] == 0:
            self.lab.observe("1 1.1", f"the sum of `{script}`", result["rows"], [[-2 * tag - 1]])

    def make_a_mistake(self):
        """An operator's mistake must be refused with one of these codes, or find no leader. Other checks would show its effects."""
        lab, scans = self.lab, f"--table=t={self.lab.folder / 'scans'}"
        count = "run", "SELECT count(DISTINCT depot) FROM t"
        leader = next((worker["id"] for worker in lab.status() if worker["leader"]), "w99999")
        mistakes = [
            ("1.7", [2], "table", "drop", "ledger", "--cluster-id=0123456789abcdef"),
            ("6.1", [2], "table", "drop", "ledger", "--leader-timeout=3s", f"--credentials={lab.folder / 'other-keys'}"),
            ("6.2", [1, 2, 3], "run", "SELECT DISTINCT * FROM t", f"--table=t={ROLLUP_FILE}#format=csv&header=false&delimiter=~"),
            ("2.4", [2], *count, scans, "--output", lab.folder / "out"),
            ("4.21", [2], "cluster", "drain", "w99999"),
            ("2.11", [2], "run", "INSERT INTO ledger SELECT depot FROM t GROUP BY depot", scans),
            ("2.11", [1, 2], "run", "CREATE TABLE ledger AS SELECT depot FROM t GROUP BY depot", scans),
            ("5.3", [2], *count, f"--table=t={lab.folder / 'none'}", "--save=ledger"),
            # This may succeed, but must found no second cluster.
            ("2.3", [0, 3], "cluster", "init"),
        ]
        # Beside a fault, the leader may really be dead by the time that this arrives.
        mistakes += [("4.21", [1, 2, 3], "cluster", "remove", leader)] * (not self.is_rough)
        for promises, exits, *words in self.random.sample(mistakes, 1 if self.is_rough else len(mistakes)):
            self.call({"exits": [*exits, 4], "promises": promises}, *words, gentle=True)

    def overstep(self):
        """A token tries what it may not."""
        tag = next(self.lab.tags)
        insert = f"INSERT INTO ledger {sql_of(QUERIES['entry-values'], tag)}"
        token, priority, sql = self.random.choice([
            (READ_ONLY_TOKEN, "normal", self.random.choice([insert, "DELETE FROM ledger", "DROP TABLE ledger"])),
            (READ_ONLY_TOKEN, "high", "SELECT count(DISTINCT k) FROM ledger"),
            ("a-token-that-nobody-was-given", "normal", "SELECT * FROM ledger"),
        ])
        self.send({"exits": [1, 2, 3, 4], "promises": "6.5"}, sql, token=token, priority=priority)

    def batch_insert(self, exits=(1, 2, 3, 4)):
        """The gateway must refuse a prepared INSERT without parameters as an update, since it may stand for a batch."""
        fields = {"table": "ledger", "effect": "insert", "tag": next(self.lab.tags), "query": "entry-values"}
        insert = f"INSERT INTO ledger {sql_of(QUERIES['entry-values'], fields['tag'])}"
        self.send({**fields, "exits": exits, "promises": "5.3"}, insert, token=None, priority="normal", as_batch=True)

    def churn(self):
        if (effect := self.random.choice(["drop", "create", "create", "replace", "insert", "insert"])) != "drop":
            return self.write("churn", effect)
        words = self.random.choice([["table", "drop", "churn"], ["run", "DROP TABLE churn"]])
        self.call({"table": "churn", "effect": "drop", "tag": next(self.lab.tags)}, *words)

    def repeat(self):
        """Sends a request again long after it succeeded, or sends another request under its id."""
        if self.earlier:
            fields, words = self.random.choice(self.earlier[-20:])
            if self.chance(0.7):
                self.call({**fields, "repeat": True}, *words)
            else:
                other, words = self.new(["entry"], table="ledger", effect="insert", reuses=True)
                self.call(other, "run", f"INSERT INTO ledger {words[0]}", *words[1:], "--request-id", fields["request"])

    def read(self, table=None, way=None):
        table = table or self.random.choice([*TABLES, "ledger", "totals", "churn"])
        way = way or self.random.choice(["get", "rows", "job"])
        if way == "get":
            folder = self.lab.folder / "out" / f"get-{next(self.lab.serials)}"
            return self.call({"reads": table}, "table", "get", table, folder, folder=folder)
        if way == "rows":
            return self.call({"reads": table}, "run", f"SELECT * FROM {table}", printed=True)
        view, text = self.random.choice(list(VIEWS[table].items()))
        return self.call({"reads": table, "view": view}, "run", *self.source(text, table=table), printed=True)

    def export(self, table=None, queries=None):
        table = table or self.random.choice(["delta-ledger", "delta-days", "days"])
        effect = "insert" if table == "delta-ledger" else "partitions"
        fields, words = self.new(queries or (["entry"] if effect == "insert" else DAILY), table=table, effect=effect)
        words += ["--output", self.lab.folder / "out" / table]
        words += ["--output-format", "parquet" if table == "days" else "delta"]
        words += ["--partition-by", "day", "--replace-partitions"] * (effect != "insert")
        return self.request(fields, words) if table != "days" and self.chance(0.6) else self.call(fields, "run", *words)

    def read_export(self, table=None):
        table = table or self.random.choice(["delta-ledger", "delta-days", f"days/day={self.random.randrange(4)}"])
        folder, start = self.lab.folder / "out" / table, self.lab.now()
        digest_delta = self.random.choice([self.reference.digest_delta, self.reference.digest_by_deltalake])
        for _ in range(20):
            # A read that overlaps the replacement of its partition may find its files gone, or list only some of them.
            with contextlib.suppress(FileNotFoundError):
                inode = folder.stat().st_ino
                seen = digest_delta(folder) if table.startswith("delta") else self.reference.digest_folder(folder)
                if seen and inode == folder.stat().st_ino:
                    break
        else:
            seen = []
        self.lab.record("call", client=self.name, reads=table, start=start, end=self.lab.now(), exit=0, outcome="ok", seen=seen)

    def gateway_settings(self):
        settings = {"adbc.flight.sql.authorization_header": "Bearer " + (self.lab.folder / "token").read_text()}
        settings["adbc.flight.sql.rpc.call_header.tidewater-autocommit"] = "true"
        if not self.lab.args.tls:
            return "grpc://127.0.0.1:7441", settings
        settings["adbc.flight.sql.client_option.tls_root_certs"] = (self.lab.folder / "keys" / "ca.pem").read_text()
        return "grpc+tls://localhost:7441", settings

    def flight(self):
        action, table = (
            self.random.choice(["query", "read", "read", "write"]),
            self.random.choice(["totals", "shipments", "depots", "ledger"]),
        )
        if action == "read":
            view, text = self.random.choice([(None, "SELECT * FROM {table}"), *VIEWS[table].items()])
            fields, sql = {"reads": table, "view": view}, sql_of(text, table=table)
        else:
            query = self.random.choice(
                TABLES[table] if action == "write" else ["rollup", "shipments", "percentile", *COMPOUND]
            )
            fields = {"tag": next(self.lab.tags), "query": query}
            sql = sql_of(QUERIES[query], fields["tag"])
        if action == "write":
            fields.update(table=table, effect="insert" if table == "ledger" else "replace")
            sql = f"INSERT INTO ledger {sql}" if table == "ledger" else f"CREATE OR REPLACE TABLE {table} AS {sql}"
        is_reader = action != "write" and not self.lab.args.old and self.random.random() < 0.5
        priority = self.random.choice(["low", "normal", "normal" if is_reader else "high"])
        self.send(fields, sql, token=READ_ONLY_TOKEN if is_reader else None, priority=priority)

    def send(self, fields, sql, token, priority, as_batch=False):
        """Sends a statement through the gateway, with a user's token or else the shared one."""
        import adbc_driver_flightsql
        import adbc_driver_manager as adbc
        import pyarrow

        address, settings = self.gateway_settings()
        settings["adbc.flight.sql.rpc.call_header.tidewater-priority"] = priority
        if token:
            settings["adbc.flight.sql.authorization_header"] = f"Bearer {token}"
        fields = self.announce(fields, [sql])
        result, rows = {"words": [sql], "flight": True, "start": self.lab.now()}, None
        self.lab.running[self] = result
        handles = []
        try:
            handles.append(database := adbc_driver_flightsql.connect(address, settings))
            handles.append(connection := adbc.AdbcConnection(database))
            handles.append(statement := adbc.AdbcStatement(connection))
            statement.set_sql_query(sql)
            if is_prepared := as_batch or self.random.random() < 0.5:
                statement.prepare()
            if is_prepared and fields.get("effect") == "insert" and not as_batch:
                pyarrow.RecordBatchReader.from_stream(statement.execute_query()[0]).read_all()
            elif "effect" in fields:
                statement.execute_update()
            else:
                handles.append(reader := pyarrow.RecordBatchReader.from_stream(statement.execute_query()[0]))
                rows, delay = [], self.random.choice([0, 0, 0.05])
                for batch in reader:
                    rows.append(batch)
                    time.sleep(delay * (len(rows) < 30))
            result.update(exit=0, outcome="ok")
        except (adbc.Error, pyarrow.ArrowException, OSError) as error:
            # Only these codes say that a write did nothing. Each is recorded as the exit code with the same meaning.
            codes = {"InvalidArgument": 2, "ResourceExhausted": 3, "Aborted": 1, "FailedPrecondition": 1}
            code = next((code for name, code in codes.items() if f"({name};" in str(error)), 4)
            result.update(exit=code, outcome="unknown" if code == 4 else "nothing", message=str(error)[:700])
        result["end"] = self.lab.now()
        for handle in reversed(handles):
            with contextlib.suppress(adbc.Error, RuntimeError):
                handle.close()
        self.lab.running.pop(self, None)
        if result["exit"] == 0 and rows is not None and "exits" not in fields:
            result["seen"] = self.reference.digest(pyarrow.Table.from_batches(rows) if rows else None)
        self.lab.record("call", client=self.name, **fields, **result)
        time.sleep(0.5 * (result["exit"] != 0))

    def loop(self, actions, may_run, must_end):
        while not must_end.wait(self.random.uniform(0.05, 0.4)):
            if may_run.is_set():
                getattr(self, self.random.choice(actions))()

    def crowd(self, jobs):
        """Submits several jobs without waiting, and then collects them."""
        accepted = []
        for _ in range(jobs):
            fields, words = self.new(["rollup"])
            fields["request"] = f"request-{fields['tag']}"
            if (
                self.call(fields, "run", *words, "--request-id", fields["request"], "--detach", outcomes={0: "unknown"})["exit"]
                == 0
            ):
                accepted.append(fields)
        for fields in accepted:
            self.call(
                {**fields, "accepted": True},
                "job",
                "wait",
                "--request-id",
                fields["request"],
                printed=True,
                outcomes={2: "unknown"},
            )
