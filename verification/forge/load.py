"""Pull requests keep coming and landing while the gate's nodes are killed, frozen and wiped."""

import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from verification.forge.team import Pull, Team, eventually
from verification.tape import now

SHAPE = "--store", "etcd", "--coordinators", 3, "--workers", 12
AUTHORS = 5


def job(outages: Path) -> str:
    """A file `aimed-NAME` fails it for as long as the folder has one of that name."""
    fails = f"[ -e $name ] && {{ [ $name = broken ] || [ -e {outages}/$name ]; }}"
    return f"sleep 2; for name in broken aimed-*; do {fails} && exit 1; done; exit 0"


def _good(team: Team, _: Path) -> None:
    Pull(team).approve()


def _stack(team: Team, _: Path) -> None:
    bottom = Pull(team)
    Pull(team, bottom).approve()
    bottom.approve()


def _broken(team: Team, _: Path) -> None:
    Pull(team, file="broken").approve()


def _refused(team: Team, _: Path) -> None:
    pull = Pull(team)
    pull.object()
    pull.approve()


def _aimed_at(team: Team, outages: Path) -> None:
    """An outage that only its own test meets lasts until its verdict. It must then return by itself."""
    (outage := outages / f"aimed-{now()}").touch()
    (pull := Pull(team, file=outage.name)).approve()
    eventually(lambda: any(c["commit"] == pull.head and c["state"] == "failed" for c in team.changes()), 120)
    outage.unlink()


def _strike(team: Team, dice: random.Random) -> None:
    gate, role = team.gate, dice.choice(["coordinator", "coordinator", "store", "cell", "worker"])
    leader = (eventually(lambda: (team.read("status") or {}).get("leader")),)
    node = dice.choice([each for each in gate.nodes(role) if role != "coordinator" or each["name"] in leader])
    how = dice.choice(["freeze", "kill", "wipe"])
    team.tape.write("fault", node=node["name"], how=how)
    if how == "freeze":
        gate.signal([node], signal.SIGSTOP)
        time.sleep(dice.uniform(2, 12))
        gate.signal([node], signal.SIGCONT)
        return
    gate.kill([node])
    if how == "wipe":
        shutil.rmtree(node["dir"], ignore_errors=True)
    gate.up()


def play(team: Team, outages: Path, seconds: float, seed: int) -> None:
    end = now() + seconds

    def write(number: int) -> None:
        dice = random.Random(f"{seed}/{number}")
        while now() < end:
            dice.choices([_good, _stack, _broken, _refused, _aimed_at], [12, 3, 1, 1, 1])[0](team, outages)

    with ThreadPoolExecutor(AUTHORS + 1) as pool:
        authors = [pool.submit(_aimed_at, team, outages), *(pool.submit(write, n) for n in range(AUTHORS))]
        dice = random.Random(seed)
        while now() < end:
            time.sleep(dice.uniform(3, 10))
            _strike(team, dice)
    for author in authors:
        author.result()
