"""Runs `tidewater run` as a child process, and follows its events.

The engine is not linked into Python, because it plans and runs tasks by starting its own binary again.
"""

from __future__ import annotations

import dataclasses
import fcntl
import functools
import importlib.metadata
import json
import logging
import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import PIPE, Popen
from tempfile import TemporaryFile
from typing import IO

from . import _errors
from ._progress import Display, Progress, detect_display
from ._result import Result, read_result

_log = logging.getLogger("tidewater_engine")
_STANDARD_STREAMS = 3


@functools.cache
def find_binary() -> str:
    """Prefers the binary of this package's wheel, which is not on PATH unless the environment is activated."""
    with suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("tidewater-engine") or []:
            if file.name == "tidewater" and Path(str(file.locate())).is_file():
                return str(file.locate())
    if binary := shutil.which("tidewater"):
        return binary
    raise _errors.Error("the tidewater command was not found: install the wheel, or put the command on PATH")


def run(query: str, arguments: list[str], progress: bool | Callable[[Progress], object], wants_rows: bool) -> Result:
    display = detect_display() if progress is True else Display()
    events = _Events(display, progress if callable(progress) else display.show)
    with _temporary_file(query) as script, _temporary_file() as report, _temporary_file() as stdout:
        files = [f"--file=/dev/fd/{script.fileno()}", f"--report=/dev/fd/{report.fileno()}"]
        command = [find_binary(), "run", "--events", "--cancel-on-eof", *files, *arguments]
        try:
            code = _supervise(command, [script.fileno(), report.fileno()], stdout, events)
        finally:
            display.clear()
        # The code is always 0 if SIGCHLD is ignored, or if something else in this process has reaped the child.
        if code != 0 or not events.has_succeeded:
            error = events.error or _errors.from_exit(code, "".join(events.other_lines).strip())
            # Only a request id stops a retry from repeating a write that was, or may have been, made.
            has_request_id = any(argument.startswith("--request-id=") for argument in arguments)
            if isinstance(error, _errors.OutcomeUnknownError) or (events.has_saved and error.retryable):
                error.retryable = has_request_id
            elif has_request_id:
                # A failure that leaves the id open has an unknown outcome. After any other, the id gives the same failure.
                error.retryable = False
            raise _errors.after_change(error) if events.has_changed_a_table else error
        return read_result(stdout, json.load(report), events.plan, wants_rows)


@contextmanager
def _starting() -> Iterator[None]:
    """Gives the package's own exceptions to the steps before the command runs."""
    try:
        yield
    except ValueError as error:
        raise _errors.InvalidQueryError(f"the query or an option is not valid text: {error}") from error
    except OSError as error:
        raise _errors.RefusedError(f"the tidewater command could not be started: {error}") from error


def _temporary_file(text: str = "") -> IO[bytes]:
    """Opens a file that has no name, so that nothing is left of it even if this process is killed.

    Its descriptor is never that of a closed standard stream, because in the child those numbers are taken.
    """
    with _starting(), TemporaryFile() as file:
        file.write(text.encode())
        file.flush()
        return open(fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, _STANDARD_STREAMS), "r+b")


def _supervise(command: list[str], inherited: list[int], stdout: IO[bytes], events: _Events) -> int:
    # In a session of its own, the child does not get the terminal's Ctrl-C as well as ours, which would count as two.
    # If this process dies, the child's standard input closes, and that cancels the query.
    with _starting():
        child = Popen(command, stdin=PIPE, stdout=stdout, stderr=PIPE, pass_fds=inherited, start_new_session=True)
    with child:
        assert child.stderr is not None
        try:
            events.follow(child.stderr)
            return child.wait()
        except BaseException:
            # The child cancels its job, and exits when the cluster has confirmed that. A second Ctrl-C leaves this
            # block, which closes the child's input, and the child takes that as its own second Ctrl-C.
            child.send_signal(signal.SIGINT)
            events.on_progress = lambda _: None
            events.follow(child.stderr)
            child.wait()
            if events.has_succeeded:
                _log.warning("The query succeeded before it could be cancelled.")
            elif events.error and not isinstance(events.error, _errors.CancelledError):
                _log.warning("%s", events.error)
            raise


@dataclasses.dataclass
class _Events:
    display: Display
    on_progress: Callable[[Progress], object]
    error: _errors.Error | None = None
    has_succeeded: bool = False
    plan: str | None = None
    has_changed_a_table: bool = False
    has_saved: bool = False
    other_lines: list[str] = dataclasses.field(default_factory=list)

    def follow(self, stderr: IO[bytes]) -> None:
        for line in stderr:
            try:
                event = json.loads(line)
                kind = event["event"]
            except (ValueError, KeyError, TypeError):
                self.other_lines.append(line.decode(errors="replace"))
                continue
            if kind == "progress":
                self.on_progress(Progress(**{field.name: event[field.name] for field in dataclasses.fields(Progress)}))
            elif kind == "error":
                self.error = _errors.from_event(event["kind"], event["message"])
                self.has_saved = event.get("saved", False)
            elif kind == "succeeded":
                self.has_succeeded = True
                self.plan = event.get("plan")
            elif kind == "changed":
                self.has_changed_a_table = True
            elif kind == "message":
                self.display.clear()
                _log.log(logging.WARNING if event["message"].startswith("warning:") else logging.INFO, event["message"])
