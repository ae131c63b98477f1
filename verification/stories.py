"""What the clients do. Each story runs in a thread of its own, so the stories overlap."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from verification import library
from verification.client import Client
from verification.library import Gitlink
from verification.tape import now

PAUSE_REASON = "verification"
DENIED = (401, 403)
# Longer than any fault leaves the gate without a leader.
LEADERLESS_SECONDS = 120
_reworkings = itertools.count()


def good(client: Client) -> None:
    client.approve(client.commit())


def two_commits(client: Client) -> None:
    inner = client.commit()
    client.approve(client.commit(parent=inner))
    client.approve(inner, expect=(409,))


def broken(client: Client) -> None:
    client.approve(client.commit(client.marker("broken")))


def pair(client: Client) -> None:
    left, right = client.commit(client.marker("left")), client.commit(client.marker("right"))
    client.approve(left)
    client.wait(0.5)
    client.approve(right)


def rename(client: Client) -> None:
    """The second change breaks only a test of the first one's package, which its own diff does not select."""
    base = client.origin.base()
    for side in ("left", "right"):
        client.approve(client.commit({f"{side}-{client.name}/half.{client.shard}": side}, base))
        client.wait(0.5)


def conflict(client: Client) -> None:
    base, path = client.origin.base(), f"{client.project}/contested-{client.name}"
    for text in ("ours", "theirs"):
        client.approve(client.commit({path: text}, base))
        client.wait(1)


def rework(client: Client) -> None:
    """Takes each pair in turn, and the next time round in the other order."""
    number, base = next(_reworkings), client.origin.base()
    lap, place = divmod(number, len(library.PAIRS))
    for side, name in enumerate(library.PAIRS[place][:: -1 if lap % 2 else 1]):
        files = library.reworkings(library.module(number), f"{client.name}-{side}")[name]
        client.approve(client.commit(files, base))
        client.wait(client.random.choice((0, 2)))


def fix_up(client: Client) -> None:
    first = client.commit()
    client.withdraw(client.approve(first))
    client.approve(client.commit(parent=first))


def hanging(client: Client) -> None:
    client.approve(client.commit(client.marker("hang")))


def slow(client: Client) -> None:
    """Its job outlasts any learnt limit, and prints all the while."""
    if not client.job_timeout:
        client.approve(client.commit(client.marker("slow")))


def wave(client: Client) -> None:
    """A bot sends a run's worth of changes at once."""
    commits = [client.commit() for _ in range(round(client.rate * client.run))]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(client.approve, commits))


def long_name(client: Client) -> None:
    client.approve(client.commit({f"{client.project}/{'n' * 256}": "too long"}), expect=(400,))


def submodule(client: Client) -> None:
    client.approve(client.commit({"vendor/good": Gitlink(client.origin.root)}))


def missing_submodule(client: Client) -> None:
    client.approve(client.commit({"vendor/missing": Gitlink(f"{client.random.getrandbits(160):040x}")}))


def lfs(client: Client) -> None:
    client.approve(
        client.commit({f"{client.project}/{client.name}.lfs": client.origin.store_lfs(client.name)})
    )


def missing_lfs(client: Client) -> None:
    _, pointer = library.pointer(client.name)
    client.approve(client.commit({f"{client.project}/missing-{client.name}.lfs": pointer}))


def stack(client: Client) -> None:
    commit, changes = None, []
    for _ in range(3):
        commit = client.commit(client.marker("broken") if client.random.random() < 0.1 else {}, commit)
        changes.append(client.approve(commit))
    if client.random.random() < 0.2:
        client.withdraw(changes[0])


def after(client: Client) -> None:
    first = client.approve(client.commit(client.marker("broken") if client.random.random() < 0.2 else {}))
    client.wait(1)
    client.approve(client.commit(), after=first)


def repeats(client: Client) -> None:
    """The same key and a new one, both at once and much later."""
    commit = client.commit()
    keys = [f"{client.name}/{suffix}" for suffix in "aab"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda key: client.approve(commit, key, expect=(200, 201, 409)), keys))
    client.wait(4)
    client.approve(commit, keys[0], expect=(200, 409))
    client.approve(commit, f"{client.name}/c", expect=(200, 201, 409))


def withdrawal(client: Client) -> None:
    commit = client.commit()
    change = client.approve(commit)
    client.wait(2.5)
    client.withdraw(change)
    client.approve(commit, expect=(200,))
    if client.random.random() < 0.5:
        client.approve(commit, f"{client.name}/again", expect=(200, 201, 409))


def bad_requests(client: Client) -> None:
    commit, other = client.commit(), client.commit()
    client.approve(commit, client.name)
    client.approve(other, client.name, expect=(409,))
    client.approve(other, after=10**9, expect=(400,))
    client.approve(other[:12], expect=(400,))
    client.approve(f"{client.random.getrandbits(160):040x}", expect=(400,))
    client.approve(client.origin.base(), f"{client.name}/main", expect=(409,))
    for right, expect in (("none", (401,)), ("worker", DENIED), ("viewer", DENIED)):
        client.gate.settle("POST", "/v1/changes", {"commit": other, "key": other}, right=right, expect=expect)
    client.gate.settle("GET", "/v1/machines", right="worker", expect=DENIED)
    client.gate.settle("POST", "/v1/pause", {}, right="approver", expect=DENIED)
    client.gate.settle("PUT", "/v1/machines/any/drain", right="approver", expect=DENIED)


def forbidden_file(client: Client) -> None:
    """The host refuses it. It can fail only once a later change lands, so one follows."""
    client.origin.forbid_files()
    client.approve(client.commit(client.marker("forbidden")))
    good(client)


def aimed_at(client: Client) -> None:
    """An outage that only its own test meets lasts until its verdict, which must then be overturned."""
    aimed, files = client.recorder.reports.aimed_at, client.marker("aimed")
    aimed.update(files)
    change = client.approve(commit := client.commit(files))
    client.approve(client.commit(parent=commit))
    good(client)
    client.ending(change)
    aimed.difference_update(files)
    while now() < client.recorder.deadline:
        status, view = client.gate.settle("GET", f"/v1/changes/{change}")
        if status != 200 or view["confirmation"] not in ("pending", "confirmed"):
            return
        time.sleep(1)


def refusal(client: Client) -> None:
    def while_it_has_a_leader() -> None:
        """Without one, status rightly gives that as the reason for its pause."""
        left, give_up_at = max(client.run / 3, 5), time.monotonic() + LEADERLESS_SECONDS
        while left > 0 and time.monotonic() < give_up_at + left:
            status, reply = client.gate.once("GET", "/v1/status")
            time.sleep(0.5)
            left -= 0.5 if status == 200 and reply["leader"] else 0

    client.origin.refuse_pushes(patience=4 * client.run, wait=while_it_has_a_leader)


def drain(client: Client) -> None:
    _, reply = client.gate.settle("GET", "/v1/machines", expect=(200,))
    path = f"/v1/machines/{client.random.choice(reply['machines'])['name']}/drain"
    client.gate.settle("PUT", path, expect=(200,))
    time.sleep(6 * client.run)
    client.gate.settle("DELETE", path, expect=(200,))


def promotion(client: Client) -> None:
    parent = client.commit()
    client.approve(parent)
    client.promote(client.approve(client.commit(parent=parent)))


def freeze(client: Client) -> None:
    code, status = client.gate.settle("POST", "/v1/pause", {"reason": PAUSE_REASON}, expect=(200,))
    time.sleep(client.run / 2)
    client.promote(client.approve(client.commit()), urgent=True)
    time.sleep(client.run * 1.5)
    body = {"pause": status["pause_id"]} if code == 200 and "pauses" in status else {}
    client.gate.settle("POST", "/v1/resume", body, expect=(200,))


def outside_push(client: Client) -> None:
    """It leaves the tree as it was, so only the base tells the old builds from good ones."""
    client.origin.push_past_the_gate({}, [])
    # Both come before the gate's next poll of main.
    with ThreadPoolExecutor() as pool:
        refused = pool.submit(client.approve, client.origin.base(), f"{client.name}/main", (409,))
        client.approve(client.commit())
        refused.result()


def outside_merge(client: Client) -> None:
    commit = client.commit()
    client.approve(commit)
    client.origin.push_past_the_gate(client.own_file(0), [commit])


def red_main(client: Client) -> None:
    breakage = client.marker("broken")
    client.origin.push_past_the_gate(breakage, [])
    fix = client.approve(client.commit(dict.fromkeys(breakage)))
    deadline = now() + 2 * client.run
    while now() < deadline:
        status, reply = client.gate.once("GET", "/v1/status")
        if status == 200 and reply["likely_fix"] == fix:
            break
        time.sleep(0.5)
    client.promote(fix)
    # Another story may promote its change past the fix. Nothing can land then, until the admin undoes that.
    deadline = now() + LEADERLESS_SECONDS + 4 * client.run
    while fix and now() < deadline:
        status, change = client.gate.settle("GET", f"/v1/changes/{fix}")
        if status != 200 or change["state"] != "queued":
            return
        if change["position"] > 1:
            # A plain promotion stays behind an urgent change.
            _, front = client.gate.settle("GET", "/v1/changes?limit=1")
            client.promote(fix, urgent=any(each["urgent"] for each in front["changes"]))
        time.sleep(0.5)


# (story, weight, the changes that it makes)
EVERYDAY = [
    (good, 70, 1),
    (rework, 7, 2),
    (fix_up, 0.5, 2),
    (two_commits, 3, 1),
    (broken, 2.5, 1),
    (pair, 0.6, 2),
    (conflict, 1, 2),
    (stack, 2, 3),
    (after, 2, 2),
    (repeats, 6, 1),
    (withdrawal, 2, 1.3),
    (bad_requests, 1, 1),
    (long_name, 0.5, 0),
]
# Each of these holds up or rebuilds the chain, so it happens once: (story, the share of the run before it).
RARE = [
    (refusal, 0.02),
    (drain, 0.1),
    (missing_lfs, 0.15),
    (wave, 0.2),
    (promotion, 0.25),
    (lfs, 0.3),
    (outside_push, 0.4),
    (hanging, 0.45),
    (freeze, 0.55),
    (missing_submodule, 0.65),
    (slow, 0.7),
    (outside_merge, 0.8),
    (submodule, 0.9),
    (red_main, 0.97),
]
# 0.1.0 promised nothing that these need, so they wait for the end of an upgrade.
SINCE_0_2 = {rework, hanging, slow, long_name, submodule, missing_submodule, lfs, missing_lfs}
