"""Times Tidewater against a bare scan, DuckDB, Spark, ClickHouse and DataFusion, and checks every answer.

    cargo xtask bench                           every case, with the current commit
    cargo xtask bench --binary baseline=OLD --binary now=NEW --only main
    cargo xtask bench report --chart journal/benchmarks.svg     the results as Markdown, and a chart
    cargo xtask bench pages --page 1            the results in a few short pages, which `report` also reads

Every run starts with its input out of the page cache, and ends with its result on disk. Spark needs Java 17. The exit
code is 1 if an answer was wrong, or Tidewater failed or exceeded its memory cap. A missed target is only reported.
"""

import argparse
import math
import subprocess
import sys
import tempfile
from importlib.metadata import version
from pathlib import Path

import cases
import chart
import machine
import report
from results import Results, pages
from runner import Runner

ROOT = Path(__file__).resolve().parent.parent
SUMMARY_CHARACTERS = 1700


def run(options, results):
    options.binary = dict(options.binary or [build()])
    options.workload_rows = options.workload_rows or options.rows // 4
    results.note(
        f"{len(machine.CORES)} cores, {machine.MEMORY_MIB >> 10} GiB,"
        f" DuckDB {version('duckdb')}, Spark {version('pyspark')},"
        f" chdb {version('chdb')}, DataFusion {version('datafusion')}"
    )
    chosen = cases.select(options.only)
    options.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=options.folder) as folder:
        runner = Runner(options, results, Path(folder))
        finished = runner.run(chosen)
    print(report.summary(results, chosen)[-SUMMARY_CHARACTERS:])
    if not finished:
        print("Out of time: go on with --resume.")
    return any(map(is_fault, results.runs[runner.first_run :]))


def is_fault(run):
    return run.outcome == "wrong" if run.engine in cases.PEERS else run.failed


def build():
    subprocess.run(["cargo", "build", "--release"], cwd=ROOT, check=True)
    return "tidewater", ROOT / "target/release/tidewater"


def show_report(options, results):
    print(report.markdown(results))
    if options.chart:
        options.chart.write_text(chart.svg(results))


def show_pages(options, results):
    every = pages(results)
    print(every[(options.page - 1) % len(every)] if options.page else "\n".join(every))


def absolute(path):
    return Path(path).resolve()


def named_binary(text):
    name, _, path = text.rpartition("=")
    if name in cases.PEERS or " " in name or not Path(path).is_file():
        raise argparse.ArgumentTypeError("give [NAME=]PATH: a file, and a name of one word that no peer has")
    return name or "tidewater", absolute(path)


def parse():
    parser = argparse.ArgumentParser(
        "cargo xtask bench", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, names = parser.add_argument, [*cases.GROUPS, *cases.CASES]
    add("verb", nargs="?", default="run", choices=VERBS)
    add("--results", type=absolute, default=ROOT / "target/bench.jsonl", help="runs are appended to this file")
    add = parser.add_argument_group("run").add_argument
    add("--binary", type=named_binary, action="append", metavar="[NAME=]PATH", help="the last also makes the data")
    add("--only", nargs="+", default=cases.CASES, choices=names, metavar="CASE", help=", ".join(names))
    add("--without", nargs="+", default=[], choices=cases.PEERS, help="peers to leave out")
    add("--rows", type=int, default=384_000_000, help="rows of the rollup (%(default)s)")
    add("--workload-rows", type=int, help="rows of the other workloads (a quarter of --rows)")
    add("--wide-rows", type=int, default=50_000_000, help="rows of the 40-column files from Spark (%(default)s)")
    add("--keep-inputs", type=absolute, metavar="FOLDER", help="make each input once, and keep it here for later runs")
    add("--seed", type=int, default=1)
    add("--repeats", type=int, default=3)
    add("--folder", type=absolute, default=ROOT / "target", help="for input and clusters: about 120 bytes a row")
    add("--minutes", type=float, default=math.inf, help="start no run after this long")
    add("--resume", action="store_true", help="make only the runs that the results lack")
    parser.add_argument_group("report").add_argument("--chart", type=absolute, help="write an SVG chart here")
    parser.add_argument_group("pages").add_argument("--page", type=int, help="only this one, counting round")
    return parser.parse_args()


VERBS = {"run": run, "report": show_report, "pages": show_pages}

if __name__ == "__main__":
    options = parse()
    if options.verb != "run" and not options.results.exists():
        sys.exit(f"there are no results in {options.results}")
    sys.exit(1 if VERBS[options.verb](options, Results(options.results)) else 0)
