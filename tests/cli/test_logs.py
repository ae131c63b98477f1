from tollgate.cli.logs import _of_change


class Rebuilding:
    """A gate whose build 1 has failed, and whose build 2 has printed nothing yet."""

    async def get(self, path, shard=0, offset=0):
        if path.endswith("/log"):
            text = "not found" if path == "/v1/builds/1/log" else ""
            return {"text": text[offset:], "next": len(text)}
        builds = [
            {
                "id": id,
                "kind": "chain",
                "state": state,
                "shards": [{"shard": 0, "outcome": outcome, "test": None}],
            }
            for id, state, outcome in ((1, "failed", "failed"), (2, "running", None))
        ]
        change = {"state": "queued", "phase": "building", "build": None, "current_build": 2}
        return {"change": change, "builds": builds}


async def test_a_rebuild_with_no_output_yet_does_not_hide_the_failure():
    assert [piece.text async for piece in _of_change(Rebuilding(), 1, None, follow=False)] == ["not found"]
