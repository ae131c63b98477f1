"""Checks that side builds stay apart from the builds that decide, and that their results are true."""

from tollgate.lab.sim.attempts import Json, promise
from tollgate.lab.sim.workers import Workers


class SideReferee:
    """Every decision cites a build that `planned` began, so it is enough that no side build is one."""

    def __init__(self, workers: Workers) -> None:
        self._workers = workers
        # By side build that has not ended: its present run, if any.
        self.open: dict[int, Json | None] = {}
        self._last_id = 0

    def stored(self, record: Json) -> None:
        match record["type"]:
            case "planned":
                promise(4, record["build"] > self._last_id, f"build {record['build']} has a side build's id")
            case "side_asked":
                self._last_id, self.open[record["side"]] = record["side"], None
            case "side_planned":
                promise(4, record["run"] not in self._workers.history, f"run {record['run']} has a used id")
                self._last_id, self.open[record["side"]] = record["run"], record
            case "side_interrupted":
                self.open[record["side"]] = None
            case "side_ended":
                run = self.open.pop(record["side"])
                is_true = record["state"] != "passed" or (run and self._has_passed(run))
                promise(4, is_true, f"side build {record['side']} is said to have passed, and has not")

    def _has_passed(self, planned: Json) -> bool:
        passes = {(shard, "passed") for shard in range(len(planned["shard_jobs"]))}
        runs = self._workers.history.get(planned["run"], ())
        return any(run.tree == planned["tree"] and passes <= run.told for run in runs)
