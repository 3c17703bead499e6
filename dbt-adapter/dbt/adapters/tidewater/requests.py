"""Gives a request id to each write that must not happen twice, and has `dbt retry` continue under the same ids.

The ids of a run and its retries have one root. dbt stores that in run_results.json, which is all that a retry is given,
together with the requests of the models that have not ended.
"""

import itertools
import json
import subprocess
import threading
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from typing import Any
from urllib.parse import quote

import click
import tidewater_engine as tw
from dbt.constants import RUN_RESULTS_FILE_NAME
from dbt_common.events.functions import get_metadata_vars
from dbt_common.exceptions import DbtDatabaseError, DbtRuntimeError
from dbt_common.invocation import get_invocation_id
from tidewater_engine._process import find_binary

METADATA_KEY = "tidewater_requests"
MAX_ATTEMPTS = 3
# `tidewater job` exits with this for an id that the cluster does not know.
UNKNOWN_ID = 2


class State(Enum):
    NEW = "new"
    # Only the same statement under the same id can tell whether it has been written.
    SENT = "sent"
    WRITTEN = "written"
    CLOSED = "closed"


@dataclass(frozen=True)
class Request:
    id: str
    state: State

    @property
    def is_new(self) -> bool:
        return self.state is State.NEW

    @property
    def is_written(self) -> bool:
        return self.state is State.WRITTEN


class Requests:
    def __init__(self, config: Any) -> None:
        self.profile = config.credentials
        self.lock = threading.Lock()
        earlier = _metadata_of_retried_run()
        self.is_retry = earlier is not None
        self.root, *notes = earlier["env"].get(METADATA_KEY, earlier["invocation_id"]).split() if earlier else [get_invocation_id()]
        self.unfinished = {id: State(state) for id, state in (note.split("=") for note in notes)}
        self._publish_notes()

    def resume(self, node: str, has_table: Callable[[], bool]) -> Request:
        """Returns a model's request. In a retry, the earlier ones are settled first."""
        for number in itertools.count(1):
            id = f"dbt-{self.root}-{quote(node)}-{number}"
            state = self.unfinished.get(id, State.NEW)
            if self.is_retry and state is not State.WRITTEN:
                state = self._settle(id) or state
            # What was written has gone if its table has.
            if state is not State.CLOSED and (state is not State.WRITTEN or has_table()):
                break
        return Request(id, state)

    def send(self, request: Request, execute: Callable[[], object]) -> None:
        """Runs the request's statement. If this raises, the statement has written nothing, or the error says that it may have."""
        self._note(request.id, State.SENT)
        is_doubtful = not request.is_new
        for _ in range(MAX_ATTEMPTS):
            try:
                execute()
                return self._note(request.id, State.WRITTEN)
            except DbtDatabaseError as error:
                failure = error
                is_doubtful |= not isinstance(error.__cause__, tw.InvalidQueryError | tw.RefusedError | tw.DataError)
                if not isinstance(error.__cause__, tw.OutcomeUnknownError):
                    break
        try:
            state = (self._settle(request.id) or State.SENT) if is_doubtful else State.CLOSED
        except DbtDatabaseError:
            state = State.SENT
        self._note(request.id, state)
        if state is State.SENT:
            raise DbtDatabaseError(f"{failure.msg}\nThe model's rows may have been written. `dbt retry` writes them only if they were not.") from failure
        if state is State.CLOSED:
            raise failure

    def finish(self, request: Request) -> None:
        self._note(request.id, State.CLOSED)

    def _settle(self, id: str) -> State | None:
        """Closes a request unless it has begun to publish. Returns `None` if the cluster does not know it."""
        if self._job("cancel", id) is None or (shown := self._job("show", id, "--json")) is None:
            return None
        return {"succeeded": State.WRITTEN, "failed": State.CLOSED}.get(json.loads(shown)["state"], State.SENT)

    def _job(self, verb: str, id: str, *flags: str) -> str | None:
        credentials = [f"--credentials={self.profile.credentials}"] if self.profile.credentials else []
        words = [find_binary(), "job", verb, f"--cluster={self.profile.cluster}", f"--request-id={id}", *credentials, *flags]
        done = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if done.returncode not in (0, UNKNOWN_ID):
            raise DbtDatabaseError(f"Cannot tell whether the request {id} has written its rows: {done.stderr.strip()}")
        return None if done.returncode == UNKNOWN_ID else done.stdout

    def _note(self, id: str, state: State) -> None:
        with self.lock:
            self.unfinished[id] = state
            if state is State.CLOSED:
                del self.unfinished[id]
            self._publish_notes()

    def _publish_notes(self) -> None:
        get_metadata_vars()[METADATA_KEY] = " ".join([self.root, *(f"{id}={state.value}" for id, state in self.unfinished.items())])


def _metadata_of_retried_run() -> dict[str, Any] | None:
    """Reads the file that dbt has read for this retry, or returns `None` in any other command."""
    # A retry replaces the adapter's flags and configuration by those of the earlier command. The context keeps its own, as dbt has resolved them.
    context = click.get_current_context(silent=True)
    if context is None or context.command.name != "retry":
        return None
    flags, config = context.obj["flags"], context.obj["runtime_config"]
    results = Path(config.project_root, flags.state or config.target_path, RUN_RESULTS_FILE_NAME)
    try:
        return json.loads(results.read_text(encoding="utf-8"))["metadata"]
    except OSError as error:
        raise DbtRuntimeError(f"Cannot tell which writes the failed run has committed: {error}") from error
