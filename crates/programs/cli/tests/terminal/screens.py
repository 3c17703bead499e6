"""Tests commands on a pseudo-terminal. `main.rs` starts each check in a scratch folder, with a cluster running."""

import contextlib
import os
import pty
import re
import select
import signal
import subprocess
import termios
import time

import duckdb
import pyte
from harness import BINARY, HANG_TIMEOUT_S, tidewater


class Terminal(pyte.Screen):
    """A terminal emulator that records whether any line ran past the last column."""

    def __init__(self, columns, *command):
        super().__init__(columns, 200)
        self.overflowed = False
        self.stream = pyte.ByteStream(self)
        self.pid, self.keyboard = pty.fork()
        if self.pid == 0:
            termios.tcsetwinsize(0, (self.lines, columns))
            path = f"{os.path.dirname(BINARY)}:{os.environ['PATH']}"
            os.execvpe(command[0], command, {"TERM": "xterm", "PATH": path, "TIDEWATER_CLUSTER": "cluster"})

    def draw(self, text):
        self.overflowed |= self.cursor.x + len(text) > self.columns
        super().draw(text)

    def text(self):
        return "\n".join(line.rstrip() for line in self.display).rstrip()

    def read(self):
        """Reads more output. Returns False once the command has ended."""
        assert select.select([self.keyboard], [], [], HANG_TIMEOUT_S)[0], self.text()
        with contextlib.suppress(OSError):
            self.stream.feed(os.read(self.keyboard, 1 << 16))
            return True
        return False

    def wait_for(self, pattern):
        deadline = time.monotonic() + HANG_TIMEOUT_S
        while not re.search(pattern, self.text()):
            assert self.read() and time.monotonic() < deadline, f"no {pattern} in\n{self.text()}"

    def type(self, keys):
        os.write(self.keyboard, keys.encode())

    def end(self, code=0):
        while self.read():
            pass
        os.close(self.keyboard)
        assert os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1]) == code, self.text()
        return self.text()


def progress():
    os.mkdir("slow")
    duckdb.execute("COPY (SELECT if(i % 10 < 3, 7, i % 1000 + 10) AS n FROM range(200000) AS t(i)) TO 'slow/0.parquet'")
    for name in range(1, 100):
        os.link("slow/0.parquet", f"slow/{name}.parquet")
    sql = "SELECT n, sum(length(reverse(repeat(CAST(n AS VARCHAR), 2000)))) FROM t GROUP BY n"
    run = [BINARY, "run", sql, "--table", "t=slow", "--split-size", "64KiB", "--deadline"]

    # Each pattern is the whole screen, so nothing of an earlier frame may be left.
    wide = (
        r"\AJob \w{16} · [\d.]+ s · [\w. ]+ left · [\w. ]+ to spare\n"
        r"  in all  ━*─+ +\d+%  [\d,]+ rows read\n"
        r"  map     ━*─+ +\d+%  \d+/100 tasks · [\d.]+ \w+/s\n"
        r"  group   ─+   0%  waiting\n"
        r"  hottest about 30% of rows: n=7\Z"
    )
    narrow = r"\AJob \w{16}\n  .* left · LATE.*\n  in all .*\n  map .* tasks.*\n  group .*\n  hottest .*\Z"
    for columns, deadline, frame in [(100, "9h", wide), (44, "1s", narrow)]:
        terminal = Terminal(columns, *run, deadline)
        terminal.wait_for(frame)
        assert not terminal.overflowed, terminal.text()
        terminal.type("\x03")
        left = terminal.end(1)
        assert "cancelled" in left and "─" not in left and "Job" not in left, left

    with subprocess.Popen([*run, "9h"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as piped:
        for line in piped.stderr:
            assert re.fullmatch(rb"Job \w{16} +\d+%: [ -~]+\n", line), line
            if re.search(rb"left, .* to spare; map \d+/100 tasks, [\d.]+ \w+/s", line):
                break
        piped.send_signal(signal.SIGINT)
        assert (piped.stdout.read(), piped.wait()) == (b"", 1)


def widths():
    tidewater("scans", "save", "scans", "--rows", 200_000)
    rollup = tidewater("scans", "sql")
    tidewater("run", rollup, "--save", "totals")
    show = [BINARY, "table", "show", "totals", "--rows", "3"]
    piped = subprocess.run(show, check=True, capture_output=True, text=True).stdout
    assert len(piped.splitlines()) == 7 and len(set(map(len, piped.splitlines()))) == 1, piped

    def shown(columns, *command):
        terminal = Terminal(columns, *command)
        text = terminal.end()
        assert not terminal.overflowed, text
        return text

    for columns in [60, 80, 160]:
        folded = shown(columns, *show)
        assert all(f" {cell} " in folded for cell in re.findall(r"│ +([^│\n]*[^│\s])", piped)), folded
        for command in ["job list", "table list", "cluster status", "run --help"]:
            shown(columns, BINARY, *command.split())

        analyzed = shown(columns, BINARY, "run", f"EXPLAIN ANALYZE {rollup}")
        for pattern in [r"│ depot=HUB-MEM +│ +[\d,]+ │ +\d\d% │", "│ hottest keys  ", "│ +spilled │", "\nspill "]:
            assert re.search(pattern, analyzed), f"no {pattern} in\n{analyzed}"
    assert ("\nskew " in analyzed) != ("0 B in 0 transfers" in analyzed), analyzed


def completion():
    bash = Terminal(120, "bash", "--norc", "--noprofile")
    bash.type("source <(tidewater completions bash); echo ready$?\n")
    bash.wait_for("ready0")
    for typed, completed in [
        ("tidewater clu\tsta\t--js\t", "tidewater cluster status --json"),
        ("tidewater run --form\tj\t", "tidewater run --format json"),
    ]:
        bash.type(typed)
        bash.wait_for(completed)
        bash.type("\x15")
    bash.type("exit\n")
    bash.end()


def shell():
    start = ["env", f"HOME={os.getcwd()}", "tidewater", "shell"]
    terminal = Terminal(100, *start)

    def enter(keys, pattern):
        terminal.wait_for(r"tidewater>\Z")
        terminal.type(keys)
        terminal.wait_for(pattern)

    enter("CREATE TEMPORARY TABLE parcels AS\r", r"->\Z")
    terminal.type("SELECT 6 * 7 AS weight_in_grams;\r")
    terminal.wait_for("Saved")
    enter("SELECT weight_i\t FROM parc\t;\r", " 42 ")
    enter("SET TIME ZONE 'Asia/Tokyo'; SELECT hour(TIMESTAMPTZ '2027-01-01 10:00:00Z');\r", " 19 ")
    duckdb.sql("COPY (FROM range(3000000) AS r(i)) TO 'n.parquet'")
    enter("SELECT count(*) FROM 'n.parquet' a, 'n.parquet' b WHERE a.i % 7 <> b.i % 9;\r", r"\d%")
    terminal.type("\x03")
    terminal.wait_for("cancelled")
    enter("SELECT weight_in_grams + 1 FROM parcels;\r", r" 43 (.|\n)*tidewater>\Z")
    terminal.type("\x04")
    terminal.end()
    terminal = Terminal(100, *start)
    enter("\x1b[A\r", r"no table(.|\n)*tidewater>\Z")
    terminal.type("exit\r")
    terminal.end()
