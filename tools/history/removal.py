"""Episodes in which members are away for so long that the cluster removes them, and then return.

*Spares* are members that join as their replacements. They are lost again before the episode ends, so they are removed too.
"""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from lab import CALM_LIMIT_S, GRACE_S, GUESTS_HOST, until
from scenarios import cut

FIRST_PORT = 20_000


class Spares:
    """The spares of one episode, by their addresses."""

    def __init__(self, lab: Any, count: int) -> None:
        self.lab = lab
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        for _ in range(count):
            port = FIRST_PORT + len(lab.spare_folders)
            lab.spare_folders.append(lab.folder / f"s{port}")
            self.processes[f"{GUESTS_HOST}:{port}"] = lab.start_guest(f"s{port}", port, "--runtime-dir", lab.folder / "markers")

    def lose(self, nemesis: Any) -> None:
        """Each is lost for good, after the one before it has been removed, so the cluster has then replaced its replicas."""
        for address, process in self.processes.items():
            with nemesis.fault("spare-lost", [self.lab.size], waits=False):
                if nemesis.random.random() < 0.5:
                    process.terminate()
                else:
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait(GRACE_S + 20)
                await_removal(self.lab, [address])


def await_members(lab: Any, what: str, wrong: Callable[[dict[str, str]], list[str]]) -> None:
    """`wrong` gets the state of each address in `cluster status`, and must come to return none of them."""

    def names() -> list[str]:
        status = lab.ask("cluster", "status")[1]
        return wrong({worker["address"]: worker["state"] for worker in status["workers"]}) if status else ["no leader"]

    lab.record("leftovers", what=what, promises="4.21", names=[] if until(lambda: not names(), CALM_LIMIT_S, 0.5) else names())


def await_removal(lab: Any, addresses: list[str]) -> None:
    await_members(lab, "dead members that were replaced", lambda states: [it for it in addresses if it in states])


def take_away(nemesis: Any, n: int, how: str, victims: list[int]) -> Callable[[], None]:
    """Returns the function that brings the worker back."""
    lab = nemesis.lab
    if how == "pause":
        lab.cluster.signal(signal.SIGSTOP, n)
        return lambda: lab.cluster.signal(signal.SIGCONT, n)
    if how == "cut":
        spares = int(GUESTS_HOST.split(".")[-1]) - 1
        return cut(lab, [n], [spares, *(other for other in nemesis.everyone if other not in victims)])
    lab.stop(n)
    if how == "old-disk":
        shutil.rmtree(lab.cluster.data(n))
        nemesis.backups.pop(n).rename(lab.cluster.data(n))
    if how != "kill":
        lab.forget_marker(n)
    return lambda: lab.start(n)


def removed_and_back(nemesis: Any, client: Any) -> None:
    """The largest minority, with the leader, is replaced and removed. Its workers then return together."""
    lab, rng = nemesis.lab, nemesis.random
    victims = sorted(rng.sample(nemesis.everyone, lab.size), key=lambda n: n != lab.leader)[: nemesis.minority]
    ways = [rng.choice(["pause", "cut", "cut", "kill", "reboot"]) for _ in victims]
    if rng.random() < 0.5:
        ways[-1] = "old-disk"
        nemesis.back_up(victims[-1])
        client.write("ledger", "insert")
    with nemesis.fault("removed", victims, ways=ways):
        returns = [take_away(nemesis, n, how, victims) for n, how in zip(victims, ways, strict=True)]
        spares = Spares(lab, len(victims))
        # Three members may be all the holders of a file, and must then stay.
        if len(victims) < 3:
            await_removal(lab, [lab.cluster.addresses[n] for n in victims])
        else:
            time.sleep(25)
        client.write("ledger", "insert")
        for bring_back in returns:
            bring_back()
        everyone = [*lab.cluster.addresses, *spares.processes]
        await_members(lab, "workers that have not joined", lambda states: [it for it in everyone if states.get(it) != "up"])
    spares.lose(nemesis)


EPISODES = {"removed-and-back": removed_and_back}
