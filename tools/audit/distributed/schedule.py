"""Draws a round's faults from a seed. Every machine draws the same list, and injects the faults that are its own."""

import collections
import functools
import itertools
import random

Fault = collections.namedtuple("Fault", "at_s kind address seconds")

LEADER = "the leader"
# Each kind has a weight, and the range of its duration in seconds.
COMMON = {
    "kill": (16, 1, 9), "restart": (14, 0, 0), "pause": (12, 0.5, 9), "stop": (8, 0, 3), "kill executors": (10, 0, 0),
    "slow processor": (4, 3, 10), "flip runs": (10, 0, 0), "flip temporary files": (8, 0, 0), "delete runs": (2, 0, 0),
    "truncate runs": (2, 0, 0), "swap pages": (2, 0, 0), "flip replicas": (6, 0, 0), "flip marker": (2, 0, 0),
    "flip small files": (3, 0, 0), "start twice": (2, 0, 0), "send garbage": (2, 0, 0), "clock jump": (1.5, 3, 10),
    "fill the disk": (0.7, 2, 6),
}
ON_THE_LEADER = ["kill", "restart", "pause", "pause", "stop"]
# These can destroy replicas or votes, so they are rare, and confined to one machine at a time.
DESTRUCTIVE = ["empty disk", "old disk", "flip log", "flip log", "delete the folder", "remove", "drain"]
CHANGES_OF_RELEASE = ("upgrade", "roll back")
DESTRUCTIVE_INTERVAL_S = 20
SECONDS_PER_DAMAGED_MACHINE = 60
LEADER_INTERVAL_S = 20
# The end of each wave has no new faults, so that the cluster can be seen to recover.
WAVE_S = 40
CALM_S = 10
SLOW_LEADER_S = 25


def storm(layout, draw, seconds):
    def damaged_at(at_s):
        host = random.Random(f"{layout.port} {seconds} {at_s // SECONDS_PER_DAMAGED_MACHINE}").choice(layout.hosts)
        return f"{host}:{layout.port + draw.randrange(layout.workers_per_host)}"

    at_s = 0
    while (at_s := at_s + draw.expovariate(layout.faults_per_s)) < seconds:
        [kind] = draw.choices(list(COMMON), [weight for weight, *_ in COMMON.values()])
        address = damaged_at(at_s) if kind == "flip replicas" else draw.choice(layout.addresses)
        if at_s % WAVE_S < WAVE_S - CALM_S:
            yield Fault(at_s, kind, address, draw.uniform(*COMMON[kind][1:]))
    for at_s in range(3, seconds, LEADER_INTERVAL_S):
        yield Fault(at_s + draw.random() * 4, draw.choice(ON_THE_LEADER), LEADER, draw.uniform(1, 8))
    for at_s in range(1, seconds, DESTRUCTIVE_INTERVAL_S):
        yield Fault(at_s, draw.choice(DESTRUCTIVE), damaged_at(at_s), draw.uniform(0, 3))


def slow(layout, draw, seconds):
    """Slows the leader in every wave, and in every other wave a tenth of the other workers too."""
    for wave, at_s in enumerate(range(0, seconds - SLOW_LEADER_S, WAVE_S)):
        yield Fault(at_s, "slow processor", LEADER, SLOW_LEADER_S)
        for address in draw.sample(layout.addresses, wave % 2 * len(layout.addresses) // 10):
            yield Fault(at_s + 2, "slow processor", address, SLOW_LEADER_S - 2)


def hung(layout, draw, seconds):
    """Hangs one machine's disk in every wave, which in every other wave is the leader's."""
    for wave, at_s in enumerate(range(0, seconds - SLOW_LEADER_S, WAVE_S)):
        yield Fault(at_s, "hang the disk", draw.choice(layout.addresses) if wave % 2 else LEADER, SLOW_LEADER_S)


def upgrade(layout, draw, seconds, steps=("upgrade",)):
    """Takes every worker through the steps in the first two thirds of the round, while others are killed and paused."""
    restarts = list(itertools.product(steps, draw.sample(layout.addresses, len(layout.addresses))))
    for position, (kind, address) in enumerate(restarts):
        yield Fault(position * seconds * 2 / 3 / len(restarts), kind, address, 0)
    yield from (fault for fault in storm(layout, draw, seconds) if fault.kind in ("kill", "restart", "pause"))


ROUNDS = {"storm": storm, "slow": slow, "hung": hung, "upgrade": upgrade,
          "rollback": functools.partial(upgrade, steps=CHANGES_OF_RELEASE), "calm": lambda *_: []}


def draw_faults(layout, kind, seed, seconds):
    return sorted(ROUNDS[kind](layout, random.Random(seed), seconds))
