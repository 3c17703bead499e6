"""The shell as a job of the user's own shell: Ctrl-Z, `fg`, `bg` and Ctrl-\\."""

import contextlib
import os
import re
import shlex
import signal
import termios

import pexpect
import pyte
from fixtures.connecting import SLOW_COUNT, SLOW_TABLES, rows
from harness import case, expect, local_cluster, main, options

CTRL_Z, CTRL_BACKSLASH, LEFT = "\x1a", "\x1c", "\x1b[D"
PASTE_START, PASTE_END = "\x1b[200~", "\x1b[201~"
BRACKETED_PASTE = 2004 << 5


class Terminal:
    """An emulated screen, so that a case sees what the user does."""

    def __init__(self, process):
        self.process = process
        self.screen = pyte.Screen(*reversed(process.getwinsize()))
        self.stream = pyte.Stream(self.screen)

    def text(self):
        return "\n".join(line.rstrip() for line in self.screen.display).rstrip()

    def wait(self, condition, what):
        while not condition():
            try:
                self.stream.feed(self.process.read_nonblocking(1 << 16))
            except (pexpect.TIMEOUT, pexpect.EOF):
                expect(False, f"expected {what}, and the screen has:\n{self.text()}")

    def type(self, keys, pattern):
        """Sends the keys, and waits until the screen matches."""
        self.process.send(keys)
        self.wait(lambda: re.search(pattern, self.text(), re.S), repr(pattern))

    def suspend(self):
        self.type(CTRL_Z, r"Stopped[^\n]*\nparent:$")

    def resume(self, command="fg"):
        self.process.send(f"{command}\r")
        self.wait(lambda: BRACKETED_PASTE in self.screen.mode, "the shell to take the terminal")


@contextlib.contextmanager
def shell_as_a_job(folder, cluster, parent="bash --norc --noediting", kind="xterm"):
    variables = os.environ | {"PS1": "parent: ", "HOME": str(folder), "TERM": kind}
    with pexpect.spawn(parent, env=variables, cwd=folder, encoding="utf-8", timeout=120, dimensions=(100, 300)) as process:
        terminal = Terminal(process)
        terminal.type("", "parent:$")
        terminal.type(shlex.join(map(str, [options.binary, "shell", *cluster])) + "\r", "tidewater>$")
        job = os.tcgetpgrp(process.child_fd)
        try:
            yield terminal
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(job, signal.SIGKILL)
            process.kill(signal.SIGKILL)
            process.wait()


@case
def the_pending_line_is_shown_after_ctrl_z_and_fg(folder):
    """`fg` draws the prompt and the text that Enter would run. That text, its cursor and the rest of the screen stay as they were.

    Bug: 1367
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster, shell_as_a_job(folder, cluster) as terminal:

        def suspend_and_resume(line, command="fg"):
            terminal.suspend()
            terminal.resume(command)
            terminal.type("", rf"\n{re.escape(line)}$")

        suspend_and_resume("tidewater>")
        terminal.type("SELECT upper('ac');" + LEFT * 4, "'ac'")
        suspend_and_resume("tidewater> SELECT upper('ac');")
        suspend_and_resume("tidewater> SELECT upper('ac');", "bg; fg")
        terminal.type("b\r", "ABC.*tidewater>$")
        terminal.type("\x12upp", "search.`upp'")
        suspend_and_resume("tidewater> SELECT upper('abc');")
        terminal.type("\x03SELECT upper(\r", "->$")
        suspend_and_resume("        ->")
        terminal.process.send(f"{PASTE_START}'de")
        terminal.suspend()
        terminal.resume()
        terminal.type(f"f');{PASTE_END}\r", "ABC.*DEF.*tidewater>$")


@case
def a_statement_goes_on_after_ctrl_z_and_bg(folder):
    """A statement ends in the background, where the shell leaves the keys to the foreground job. `fg` then gives a prompt.

    Bug: 1366
    """
    os.mkfifo(folder / "gate")
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES.replace("30000", "15000"))
        for kind in "xterm", "dumb":
            with shell_as_a_job(folder, cluster, kind=kind) as terminal:
                terminal.type(f"SELECT upper('the end'), ({SLOW_COUNT}) AS n;\r", "Job [0-9a-f]+|THE END")
                terminal.type(CTRL_Z, "Stopped")
                terminal.type("bg; cat gate\recho $((6 * 7)) typed ahead\r", "THE END")
                (folder / "gate").write_text("")
                terminal.type("", "42 typed ahead")
                terminal.type("fg\rSELECT upper('again');\r", "AGAIN.*tidewater>$")


@case
def a_suspended_shell_gives_the_terminal_back(folder):
    """After Ctrl-Z the terminal has its usual mode, although dash does not restore it.

    Bug: 1401
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster, shell_as_a_job(folder, cluster, parent="dash") as terminal:
        terminal.suspend()
        suspended = termios.tcgetattr(terminal.process.child_fd)
        expect(suspended[3] & termios.ECHO and BRACKETED_PASTE not in terminal.screen.mode, "the terminal still has the shell's mode")
        terminal.type("fg\r", "tidewater>$")
        terminal.type("exit\r", "parent:$")
        expect(suspended == termios.tcgetattr(terminal.process.child_fd), "the mode was not the one that `exit` restores")


@case
def ctrl_backslash_acts_as_ctrl_c(folder):
    """Ctrl-\\ drops an unfinished statement, or cancels one and drops those that wait. The shell keeps its temporary tables.

    Bug: 1400
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster, shell_as_a_job(folder, cluster) as terminal:
        rows(cluster, SLOW_TABLES.replace("30000", "1000000"))
        terminal.type("CREATE TEMPORARY TABLE kept AS SELECT 'one' AS s; SELECT upper(s) FROM kept;\r", "ONE.*tidewater>$")
        terminal.type("DELETE FROM kept\rWHERE true", "-> WHERE true$")
        terminal.type(CTRL_BACKSLASH, "tidewater>$")
        terminal.type(f"{SLOW_COUNT};\rDELETE FROM kept;\r", "n a, n b.*Job [0-9a-f]+")
        terminal.type(f"{CTRL_BACKSLASH}SELECT upper('still ' || s) FROM kept;\r", "STILL ONE")


if __name__ == "__main__":
    main()
