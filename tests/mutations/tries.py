"""What keeps a try from deciding anything, from delaying the queue, and from what other jobs get."""

from tests.mutations.mutation import Mutation

STORIES, POOL = "tests/stories/test_side_builds.py", "tests/pool/test_spare_workers.py"
LEADER, CLUSTER = "tests/coordinator/test_tries.py", "tests/cluster/test_tries.py"
WORKER, CI, FORGE = "tests/worker/test_tries.py", "tests/ci/test_tries.py", "tests/forge/test_tries.py"

LISTED = {
    ("core/side_builds/lifecycle.py", STORIES): [
        ("a try's result is of its own tree", ".worker, side.tree) ==", ".worker, result.tree) =="),
        ("a try's shard counts once", "earlier.shard != result.shard for", "True for"),
    ],
    ("core/side_builds/lifecycle.py", LEADER): [
        ("tries that are off end", "(why := config.why_no_tries)", "(why := '')")
    ],
    ("pool/side_builds.py", POOL): [
        ("a side build gives way", "self._reconciler.lose(placement, GAVE_WAY)", "pass"),
        ("a try goes where it can be sealed", "self._roster.without_seal if aside.is_try else ()", "()"),
    ],
    ("pool/reconciler.py", POOL): [
        (
            "a try counts against no machine",
            "        if not placement.is_side_build:\n            self._health",
            "        if True:\n            self._health",
        ),
    ],
    ("pool/commands.py", CLUSTER): [("a try's job is sealed", "replace(job, sealed=True)", "job")],
    ("worker/shard.py", WORKER): [
        ("a worker that can't seal runs no try", "if sandbox.why_unsealed:", "if False:"),
        ("a try gets no secret from its command", "if why := sandbox.confined.refusal:", "if why := '':"),
    ],
    ("worker/sandbox/confined.py", CLUSTER): [
        ("a try gets only the allowed variables", " if name in self._allowed}", "}"),
        ("a try gets no listed path", "mounts.allow(Access.FRESH, self._for_others)", "pass"),
    ],
    ("worker/sandbox/sandbox.py", CLUSTER): [
        ("a try gets no file of secrets", "confined.withhold_secret_files(mounts)", "pass"),
        ("a try gets no port", "self.confined.ports if self.confined else None", "None"),
    ],
    ("worker/sandbox/confined.py", WORKER): [
        ("a try gets no socket", "for path in found if is_within(path, self.shown)", "for path in found")
    ],
    ("worker/reaper/relay.py", WORKER): [
        (
            "nor a port at another address",
            "is_withheld(ends.family, ends.address, self._only_ports)",
            "False",
        ),
    ],
    ("coordinator/service/tries.py", CLUSTER): [
        ("one person's tries are bounded", ">= most:", ">= 99:"),
        ("only its owner cancels a try", "and by.name != side.by", "and False"),
    ],
    ("ci/inbox.py", CI): [("no report on a try pauses", "if not build.is_side_build:", "if True:")],
    ("ci/executor.py", CI): [
        ("a try on a CI gives way", "                self._stop_tries_in_the_way()\n", "")
    ],
    ("forge/tries.py", FORGE): [
        ("/try needs the right to approve", "        if command.by not in mergers:", "        if False:"),
        ("/try binds one commit", 'self._terms.timeline(pull).is_for_head(command, words["commit"])', "True"),
    ],
    ("audit/sides.py", LEADER): [("no decision rests on a try", '"tries", not aside', '"tries", True')],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
