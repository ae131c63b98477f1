"""What can go wrong on one machine. Each fault mends itself, and may return facts for the record."""

import contextlib
import random
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from verification import network
from verification.client import Client
from verification.local import LocalGate
from verification.recorder import Recorder
from verification.tape import now


class Scene:
    def __init__(self, gate: LocalGate | None, recorder: Recorder) -> None:
        self.gate, self.recorder, self.options = gate, recorder, recorder.options
        self.random = random.Random(f"{self.options.seed}/faults")

    def status(self, wanted=lambda status: True, patience: float = 60) -> dict:
        """The first answer of a leader that is as wanted."""
        deadline = now() + patience
        while now() < deadline:
            code, status = self.recorder.gate.once("GET", "/v1/status", timeout=2)
            if code == 200 and status["leader"] and wanted(status):
                return status
            time.sleep(0.1)
        raise TimeoutError("the gate's status never was as wanted")

    def leader(self) -> list[dict]:
        name = self.status()["leader"]
        return [node for node in self.gate.nodes("coordinator") if node["name"] == name]

    def machine(self) -> list[dict]:
        workers = self.gate.nodes("worker")
        name = self.random.choice(workers)["machine"]
        return [node for node in workers if node["machine"] == name]

    def client(self) -> Client:
        return Client(f"fault-{now():.0f}", self.recorder)

    def freeze(self, nodes: list[dict], seconds: float) -> dict:
        self.gate.signal(nodes, signal.SIGSTOP)
        start = now()
        time.sleep(seconds)
        frozen = {"from": start, "to": now()}
        self.gate.signal(nodes, signal.SIGCONT)
        return frozen

    def crash(self, nodes: list[dict], wipe: list[str] = ()) -> None:
        self.gate.kill(nodes)
        time.sleep(self.random.uniform(1, 4))
        for folder in wipe:
            shutil.rmtree(folder, ignore_errors=True)
        self.gate.up()

    def roll_back(self, nodes: list[dict], folder: Path) -> None:
        """They restart on a snapshot of their disk that is three runs old."""
        snapshot = self.gate.folder.with_name(f"snapshot-{now()}")
        self.gate.signal(nodes, signal.SIGSTOP)
        subprocess.run(["cp", "--archive", folder, snapshot], check=True)
        self.gate.signal(nodes, signal.SIGCONT)
        time.sleep(3 * self.options.job_seconds)
        self.gate.kill(nodes)
        shutil.rmtree(folder)
        snapshot.rename(folder)
        self.gate.up()

    def flip_bits(self, files) -> int:
        flipped = 0
        for path in files:
            # The gate deletes packs at any time.
            with contextlib.suppress(FileNotFoundError):
                path.chmod(0o644)
                with path.open("r+b") as file:
                    file.seek(place := self.random.randrange(max(path.stat().st_size, 1)))
                    byte = file.read(1) or b"\0"
                    file.seek(place)
                    flipped += file.write(bytes([byte[0] ^ 1 << self.random.randrange(8)]))
        return flipped

    def break_service(self, how: str, seconds: float, *, waits_for_a_job: float = 0) -> None:
        self.recorder.reports.outage_met.clear()
        self.recorder.reports.service = how
        time.sleep(seconds)
        self.recorder.reports.outage_met.wait(waits_for_a_job)
        self.recorder.reports.service = "up"

    def back_up(self) -> tuple[Path, float]:
        backup, taken = self.gate.folder.with_name(f"backup-{now()}"), now()
        self.gate.store("backup", backup)
        return backup, taken

    def restore(self, backup: Path, taken: float, stopped: float) -> dict:
        """The coordinators are down already."""
        self.gate.store("restore", backup, "--replace")
        replaced = now()
        self.gate.up()
        self.resume_after_restore()
        return {"of": "store", "backup": taken, "from": stopped, "replaced": replaced}

    def resume_after_restore(self) -> None:
        # Another story's resume may already have ended the pause.
        self.status()
        time.sleep(2 * self.options.job_seconds)
        # An admin's pause and the restore's each need their own.
        for _ in range(2):
            body = {"pause": self.status().get("pause_id")}
            self.recorder.gate.settle("POST", "/v1/resume", body, expect=(200,))


def service_blinks(scene: Scene):
    """For less than a run, so that the outage is over before any retry meets it."""
    scene.break_service("down", scene.options.job_seconds * 2 / 3)


def service_flaps(scene: Scene):
    """Three short outages, a run or two apart."""
    for _ in range(3):
        service_blinks(scene)
        time.sleep(scene.options.job_seconds * scene.random.uniform(1, 2))


def service_stutters(scene: Scene):
    """Eight outages of random lengths and gaps, so that they meet a proof's builds at many offsets."""
    for _ in range(8):
        scene.break_service("down", scene.options.job_seconds * scene.random.uniform(0.1, 1.2))
        time.sleep(scene.options.job_seconds * scene.random.uniform(0.2, 1.5))


def service_down(scene: Scene):
    """For five runs, and on a slow machine until some job has met it."""
    scene.break_service("down", 5 * scene.options.job_seconds, waits_for_a_job=30)


def service_hangs(scene: Scene):
    """For longer than any limit on a job."""
    scene.break_service("hung", 1.5 * max(scene.options.job_timeout, 2 * scene.options.job_seconds, 30))


def killed_leader(scene: Scene):
    scene.crash(scene.leader())


def frozen_leader(scene: Scene):
    scene.freeze(scene.leader(), 6)


def wiped_leader(scene: Scene):
    leader = scene.leader()
    scene.crash(leader, [leader[0]["dir"]])


def old_leader(scene: Scene):
    leader = scene.leader()
    scene.roll_back(leader, Path(leader[0]["dir"]))


def lost_replies(scene: Scene):
    """A leader dies without the reply to a push. Its successor loses the replies to its first two."""
    leader, origin = scene.leader(), scene.recorder.origin
    lost = [origin.lose_reply(patience=3 * scene.options.job_seconds)]
    scene.gate.kill(leader)
    lost += [origin.lose_reply(patience=10) for _ in range(2)]
    scene.gate.up()
    return {"lost": lost}


def quorum(scene: Scene):
    return scene.freeze(scene.random.sample(scene.gate.nodes("store"), 2), 8)


def wiped_member(scene: Scene):
    member = scene.random.choice(scene.gate.nodes("store"))
    scene.crash([member], [member["dir"]])


def old_member(scene: Scene):
    member = scene.random.choice(scene.gate.nodes("store"))
    scene.roll_back([member], Path(member["dir"]))


def everything(scene: Scene):
    scene.crash(scene.gate.nodes("store", "coordinator", "cell"))


def killed_cell(scene: Scene):
    scene.crash([scene.random.choice(scene.gate.nodes("cell"))])


def killed_machine(scene: Scene):
    scene.crash(scene.machine())


def frozen_machine(scene: Scene):
    scene.freeze(scene.machine(), 13)


def wiped_machine(scene: Scene):
    workers = scene.machine()
    scene.crash(workers, [str(Path(workers[0]["dir"]).parent)])


def workers(scene: Scene):
    """One fewer than `min_workers` stay."""
    stay = (scene.options.min_workers or scene.options.shards) - 1
    return scene.freeze(scene.gate.nodes("worker")[stay:], 18)


def damaged_caches(scene: Scene):
    """A bit flips in about half of the pack files on every machine, under running jobs."""
    packs = sorted(scene.gate.folder.glob("nodes/machine-*/cache/objects/pack/*"))
    return {"flipped": scene.flip_bits(path for path in packs if scene.random.random() < 0.5)}


def damaged_checkouts(scene: Scene):
    """Only what a worker keeps for its next checkout, and not a running job's own files."""
    return {"flipped": scene.flip_bits(sorted(scene.gate.folder.glob("nodes/machine-*/*/*.state/*/index/*")))}


def _mirrored(coordinators: list[dict]) -> list[Path]:
    objects = [path for node in coordinators for path in Path(node["dir"]).glob("mirror/*/objects/*/*")]
    return sorted(path for path in objects if path.parent.name != "info")


def damaged_mirror(scene: Scene):
    """Git's libraries may crash on it, so whatever died is started again."""
    flipped = scene.flip_bits(_mirrored(scene.leader()))
    time.sleep(3)
    scene.gate.up()
    return {"flipped": flipped}


def damaged_at_rest(scene: Scene):
    """Whoever leads next finds its mirror damaged."""
    coordinators = scene.gate.nodes("coordinator")
    scene.gate.kill(coordinators)
    flipped = scene.flip_bits(_mirrored(coordinators))
    scene.gate.up()
    return {"flipped": flipped}


def killed_git(scene: Scene):
    """Every coordinator dies, and leaves what git does if it is killed while it deletes a ref."""
    coordinators = scene.gate.nodes("coordinator")
    scene.gate.kill(coordinators)
    for node in coordinators:
        for repo in Path(node["dir"]).glob("mirror/*.git"):
            for name in ("packed-refs.lock", "packed-refs.new"):
                (repo / name).touch()
    scene.gate.up()


def restore(scene: Scene):
    backup = scene.back_up()
    time.sleep(3 * scene.options.job_seconds)
    stopped = now()
    scene.gate.kill(scene.gate.nodes("coordinator"))
    return scene.restore(*backup, stopped)


def restore_after_outage(scene: Scene):
    """Since the backup, a change got a second key and was withdrawn. Then the origin took no pushes, while
    the same was tried with two more. The store is lost before the origin is back."""
    recorder, client = scene.recorder, scene.client()
    commits = [client.commit() for _ in range(3)]
    changes = [client.approve(commit) for commit in commits]
    backup = scene.back_up()

    def second_key(number: int) -> None:
        client.approve(commits[number], f"{client.name}/second-{number}", expect=(200, 201, 409))

    second_key(0)
    client.withdraw(changes[0])
    with ThreadPoolExecutor() as pool:
        with recorder.origin.read_only():
            stopped = now()
            asked = [pool.submit(client.withdraw, changes[1]), pool.submit(second_key, 2)]
            time.sleep(8)
            scene.gate.kill(scene.gate.nodes("coordinator"))
        facts = scene.restore(*backup, stopped)
    for each in asked:
        each.result()
    client.withdraw(changes[2])
    second_key(0)
    second_key(2)
    return facts


def restore_after_orders(scene: Scene):
    """Since the backup, an admin has drained a machine, and a change was promoted past a held one."""
    backup, client = scene.back_up(), scene.client()
    path = f"/v1/machines/{scene.machine()[0]['machine']}/drain"
    client.gate.settle("PUT", path, expect=(200,))
    with client.holding() as held:
        client.approve(client.commit(held))
        client.promote(client.approve(client.commit(held | client.marker("promoted"))))
        stopped = now()
        scene.gate.kill(scene.gate.nodes("coordinator"))
    facts = scene.restore(*backup, stopped)
    time.sleep(3 * client.run)
    client.gate.settle("DELETE", path, expect=(200,))
    return facts


def _refuse_to_restore(scene: Scene, backups: list[Path]) -> dict:
    """None of them may replace the store. If one does, a sound backup follows, so that the trial goes on."""
    sound, stopped = scene.back_up(), now()
    scene.gate.kill(scene.gate.nodes("coordinator"))
    tries = {each.name: scene.gate.store("restore", each, "--replace", check=False) for each in backups}
    if accepted := [name for name, done in tries.items() if not done.returncode]:
        return scene.restore(*sound, stopped) | {"accepted": accepted}
    scene.gate.up()
    return {"accepted": []}


def damaged_backup(scene: Scene):
    """One copy lacks its last byte, and the others have a flipped bit."""
    backup, _ = scene.back_up()
    data, copies = backup.read_bytes(), []
    middle = len(data) // 2
    for how, damaged in {
        "cut": data[:-1],
        "middle": data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :],
        "checksum": data[:-8] + bytes([data[-8] ^ 1]) + data[-7:],
    }.items():
        copies.append(backup.with_name(f"{backup.name}-{how}"))
        copies[-1].write_bytes(damaged)
    return _refuse_to_restore(scene, copies)


def foreign_backup(scene: Scene):
    """It is of a gate on another repository."""
    other = LocalGate(scene.gate.folder.with_name(f"other-{now()}"), scene.gate.command)
    backup = other.folder.with_name(f"foreign-{now()}")
    try:
        other.up("--job", "true", "--workers", 1)
        other.store("backup", backup)
    finally:
        other.down()
    return _refuse_to_restore(scene, [backup])


def rewritten_main(scene: Scene):
    """A secret is forced off main while a change that is built on it is queued. Its author then retries."""
    client = scene.client()
    with client.origin.secret_on_main({f"{client.project}/secret-{client.name}": "secret"}) as secret:
        change = client.approve(client.commit(parent=secret))
    if client.ending(change) == "failed":
        client.retry([change], "again")


def other_merge_method(scene: Scene):
    """It holds from a parent's landing until its child's, which deletes a file of the parent."""
    client, settings = scene.client(), scene.gate.folder / "tollgate.toml"
    usual, method = settings.read_text(), scene.options.merge_method
    other = {"merge": "squash", "squash": "merge"}[method]
    parent = client.commit()
    client.ending(client.approve(parent))
    with client.holding() as held:
        child = client.approve(client.commit(dict.fromkeys(client.own_file(0)) | held, parent))
        settings.write_text(usual.replace(f'merge_method = "{method}"', f'merge_method = "{other}"'))
        scene.gate.up()
    client.ending(child)
    settings.write_text(usual)
    scene.gate.up()


def _cut_off(nodes: list[dict], seconds: float) -> dict:
    with network.unreachable(nodes):
        start = now()
        time.sleep(seconds)
        return {"from": start, "to": now()}


def unreachable_leader(scene: Scene):
    """Its own connections work, so it keeps its lease unless it makes way."""
    return _cut_off(scene.leader(), 40) | {"survivable": scene.options.coordinators > 1}


def unreachable_member(scene: Scene):
    return _cut_off([scene.random.choice(scene.gate.nodes("store"))], 20) | {"survivable": True}


def unreachable_cell(scene: Scene):
    cells = scene.gate.nodes("cell")
    return _cut_off([scene.random.choice(cells)], 30) | {"survivable": len(cells) > 1}


def unreachable_store(scene: Scene):
    return _cut_off(scene.gate.nodes("store"), 10) | {"of": "quorum"}


def lossy_network(scene: Scene):
    with network.unreachable(scene.gate.nodes("store", "coordinator", "cell"), percent=20):
        time.sleep(20)


def take_over(scene: Scene):
    """The whole gate is gone for good, and has no backup. A new one gets its tokens."""
    gate = scene.gate
    gate.kill(gate.nodes("coordinator"))
    gate.down()
    gone = gate.folder.rename(gate.folder.with_name(f"gone-{now()}"))
    shutil.copytree(gone / "tokens", gate.folder / "tokens")
    replaced = now()
    gate.up(*scene.options.first_up, "--take-over")
    scene.recorder.gate.urls = gate.manifest["api"]
    scene.resume_after_restore()
    return {"of": "store", "backup": 0, "replaced": replaced}


def _second_gate(scene: Scene, settings: str) -> tuple[LocalGate, tuple]:
    folder = scene.gate.folder.with_name(f"other-{now()}")
    config = folder.with_name(f"{folder.name}.toml")
    config.write_text(
        f'[repo]\nurl = "{scene.options.origin}"\nbranch = "{scene.options.branch}"\n{settings}'
    )
    return LocalGate(folder, scene.gate.command), ("--config", config, "--job", "true", "--workers", 1)


def rival(scene: Scene):
    # A host that refuses pushes would stop it for another reason.
    scene.status(lambda _: not scene.recorder.origin.refusing.exists())
    other, options = _second_gate(scene, "")
    try:
        done = other.up(*options, check=False)
    finally:
        other.down()
    return {"refusal": done.stderr if done.returncode else "it started"}


def dry_run(scene: Scene):
    """Its job passes anything, so a landing or a pin of its change shows in the other checks."""
    other, options = _second_gate(scene, "dry_run = true")
    try:
        other.up(*options)
        name = f"dry-{now()}"
        other.cli(
            "approve", scene.recorder.origin.commit(name, "dry", {f"p0/{name}": name}), "--dir", other.folder
        )
        time.sleep(3)
    finally:
        other.down()


def _await_health(url: str) -> None:
    deadline = now() + 120
    while now() < deadline:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/healthz", timeout=2):
            return
        time.sleep(0.2)
    raise TimeoutError(f"{url} did not get well")


def upgrade(scene: Scene):
    """One node at a time in the runbook's order, and each mix of releases serves for a while."""
    gate, run = scene.gate, scene.options.job_seconds
    time.sleep(4 * run)
    facts = {"from": now(), "release": gate.release()}
    gate.command, leader, upgraded = scene.options.tollgate, scene.leader(), []
    standbys = [node for node in gate.nodes("coordinator") if node not in leader]
    settings = gate.folder / "tollgate.toml"
    if "\nsealed = " not in (text := settings.read_text()):
        settings.write_text(text.replace("[[jobs]]\n", "[[jobs]]\nsealed = true\n"))
    try:
        for node in gate.nodes("store") + gate.nodes("cell") + standbys + leader:
            gate.kill([node], signal.SIGTERM)
            upgraded.append(gate.run_role(node))
            _await_health(node["url"])
            time.sleep(run)
        time.sleep(6 * run)
    finally:
        # `up` has to start the nodes itself, or the later faults could not find them.
        for process in reversed(upgraded):
            process.terminate()
            process.wait()
    gate.kill(gate.nodes("worker"), signal.SIGINT)
    gate.up()
    scene.recorder.upgraded.set()
    return facts


# These need no access to the gate's machines.
OUTAGES = (service_blinks, service_flaps, service_stutters, service_down, service_hangs)
ANYWHERE = [fault.__name__ for fault in OUTAGES]
PARTITIONS = (unreachable_leader, unreachable_member, unreachable_cell, unreachable_store, lossy_network)
FAULTS = {
    fault.__name__: fault
    for fault in (
        *OUTAGES,
        *(killed_leader, frozen_leader, wiped_leader, lost_replies, quorum, wiped_member, everything),
        *(old_leader, old_member),
        *(killed_cell, killed_machine, frozen_machine, wiped_machine, workers),
        *(damaged_caches, damaged_checkouts, damaged_mirror, damaged_at_rest, killed_git),
        *(restore, restore_after_outage, restore_after_orders, damaged_backup, foreign_backup),
        *(take_over, rival, dry_run, rewritten_main, other_merge_method),
        *PARTITIONS,
    )
}
