"""What may land, and what must, by what people did to each pull request."""

from verification.evidence import Entry, grouped


class Record:
    def __init__(self, acts: list[Entry], on_main: list[str], changes: list[Entry]) -> None:
        self.acts = grouped(acts, lambda act: act["pull"])
        self.on_main, self.changes = set(on_main), changes

    def is_cleared(self, number: int) -> bool:
        """It was merged by hand, or the last act is a request, nobody objects and its tests pass."""
        acts = [each["act"] for each in self.acts[number]]
        return acts[-1] == "merge" or (acts[-1] == "request" and not {"objection", "broken"} & set(acts))

    def may_land(self, commit: str) -> bool:
        """Each pull request that has had it as its head is cleared, and still holds it."""
        owners = [number for number, acts in self.acts.items() if any(act["head"] == commit for act in acts)]
        return all(self.is_cleared(each) and commit in self.acts[each][-1]["holds"] for each in owners)

    def due(self) -> dict[int, str]:
        """The heads that hold nothing which may not land."""
        last = {number: acts[-1] for number, acts in self.acts.items()}
        return {number: act["head"] for number, act in last.items() if all(map(self.may_land, act["holds"]))}


def only_cleared(record: Record):
    for number, acts in record.acts.items():
        for head in {act["head"] for act in acts} & record.on_main:
            if not record.may_land(head):
                yield f"main has {head}, a head of #{number}, after: {', '.join(act['act'] for act in acts)}"


def all_cleared(record: Record):
    for number, head in record.due().items():
        if head not in record.on_main:
            yield f"#{number} was approved, as was all beneath it, and did not land"


def true_endings(record: Record):
    merged = {change["commit"] for change in record.changes if change["state"] == "merged"}
    for change in record.changes:
        if (change["commit"] in record.on_main) != (change["commit"] in merged):
            yield f"change {change['id']} is {change['state']}, and main says otherwise"


CHECKS = [only_cleared, all_cleared, true_endings]
