"""The record of every run: a file of JSON lines, or the same data in short pages of text.

Pages are for machines that return only a little console output. They lose nothing, because a run is rounded when it is
recorded. Each has a checksum, so that a page that was copied wrongly is refused.
"""

import json
import re
import statistics
import zlib
from dataclasses import asdict, astuple, dataclass, field

ENDED_BEFORE_LOSS = "ended-before-loss"
PAGE_CHARACTERS = 1800
PAGE_HEADER = re.compile(r"^page (\d+)/(\d+) ([0-9a-f]{8})$", re.MULTILINE)


class RunFailed(Exception):
    def __init__(self, outcome, message):
        super().__init__(message)
        self.outcome = outcome


@dataclass
class Run:
    case: str
    engine: str
    rows: int
    seed: int
    # "exact", "exact-unconfined" if no cgroup could be made, "read" for a bare scan, or what went wrong.
    outcome: str = "exact"
    seconds: float | None = None
    cpu_seconds: float | None = None
    peak_mib: float | None = None
    median_received_mib: float | None = None
    busiest_to_median: float | None = None
    reread_percent: float | None = None
    hop_bytes_per_row: list[float] = field(default_factory=list)

    @property
    def key(self):
        return self.case, self.engine, self.rows, self.seed

    @property
    def counts(self):
        return self.outcome in ("exact", "exact-unconfined", "read")

    @property
    def failed(self):
        return not self.counts and self.outcome != ENDED_BEFORE_LOSS


class Results:
    """Runs in the order in which they were made, and notes on the machines that made them."""

    def __init__(self, path):
        self.path, self.notes, self.runs = path, [], []
        text = path.read_text() if path.exists() else ""
        entries = read_pages(text) if PAGE_HEADER.search(text) else map(json.loads, text.splitlines())
        for entry in entries:
            self.keep(entry)

    def keep(self, entry):
        if "note" in entry:
            self.notes.append(entry["note"])
        else:
            self.runs.append(Run(**entry))

    def append(self, entry):
        self.keep(entry)
        with self.path.open("a") as file:
            print(json.dumps(entry), file=file)

    def note(self, text):
        if text not in self.notes:
            self.append({"note": text})

    def record(self, run):
        self.append({name: rounded(value) for name, value in asdict(run).items()})

    def series(self):
        """Groups the runs by case, engine, size and seed."""
        series = {}
        for run in self.runs:
            series.setdefault(run.key, []).append(run)
        return series


def rounded(value):
    if isinstance(value, list):
        return list(map(rounded, value))
    if isinstance(value, float):
        return round(value, 2 if value < 20 else 1 if value < 200 else 0)
    return value


def median_seconds(runs):
    seconds = [run.seconds for run in runs if run.counts]
    return statistics.median(seconds) if seconds else None


# ---- Pages, which have a line for each series, and in it a word for each run


def pages(results):
    lines = [f"# {note}" for note in results.notes]
    lines += [" ".join([*map(str, key), *map(to_word, runs)]) for key, runs in results.series().items()]
    bodies = [[]]
    for line in lines:
        if len("\n".join([*bodies[-1], line])) > PAGE_CHARACTERS:
            bodies.append([])
        bodies[-1].append(line)
    return [
        "\n".join([f"page {number}/{len(bodies)} {checksum(body)}", *body]) for number, body in enumerate(bodies, 1)
    ]


def checksum(lines):
    return f"{zlib.crc32(' '.join(lines).encode()):08x}"


def to_word(run):
    outcome, *numbers, hops = astuple(run)[4:]
    cells = ["" if number is None else f"{number:.10g}" for number in [*numbers, *hops]]
    return ",".join(["" if outcome == "exact" else outcome, *cells]).rstrip(",") or ","


def from_word(key, word):
    outcome, *cells = word.split(",")
    numbers = [float(cell) if cell else None for cell in cells]
    case, engine, rows, seed = key
    return Run(case, engine, int(rows), int(seed), outcome or "exact", *numbers[:6], hop_bytes_per_row=numbers[6:])


def read_pages(text):
    """Accepts the pages in any order, and with duplicates."""
    bodies, totals = {}, set()
    _, *parts = PAGE_HEADER.split(text)
    for number, total, expected, body in zip(*[iter(parts)] * 4):
        bodies[int(number)] = [line.strip() for line in body.splitlines() if line.strip()]
        totals.add(int(total))
        if checksum(bodies[int(number)]) != expected:
            raise SystemExit(f"page {number} does not match its checksum: copy it again")
    if totals != {len(bodies)}:
        raise SystemExit(f"there are {max(totals)} pages, but only {sorted(bodies)} were given")
    for line in (line for number in sorted(bodies) for line in bodies[number]):
        if line.startswith("# "):
            yield {"note": line[2:]}
        else:
            words = line.split()
            yield from (asdict(from_word(words[:4], word)) for word in words[4:])
