"""Chooses the futures to build beside the chain while some changes are in doubt."""

from experiments.released_scouted.chain import POSSIBLE, Chain, Outlook

MAX_HEDGES = 3
# The likeliest future leaves a change out from the first of these chances of failing, down to the second.
LIKELIER, STILL_LIKELIER = 0.7, 0.5
# Both sides of a doubt are built only if it would outlast this share of a run from the change's approval.
LATE = 0.9

# A future, as the ids of the doubtful changes that it leaves out.
Guesses = frozenset[int]


def choose_hedges(outlook: Outlook, chain: Chain, before: list[Guesses], run_seconds: float) -> list[Guesses]:
    """First the likeliest future, then that with one doubt turned round. Those `before` are preferred."""
    planner, blame, offset = outlook.planner, outlook.blame, outlook.evidence.offset
    doubts = {id: chance for id, chance in chain.doubtful.items() if id not in chain.suspects}
    guessed = {id for guesses in before for id in guesses}
    likeliest = frozenset(
        id for id, chance in doubts.items() if chance > (STILL_LIKELIER if id in guessed else LIKELIER)
    )
    others = []
    for id, chance in doubts.items():
        charge = blame.strongest(id - offset)
        if not (charge and charge.ripe and POSSIBLE <= chance <= 1 - POSSIBLE):
            continue
        future = likeliest ^ {id}
        if id not in likeliest:
            future -= {rival + offset for rival in blame.rivals(id - offset)}
        answer_at = planner.now + charge.failures[0].seconds
        late = answer_at - planner.state.changes[id].approved_at > LATE * run_seconds
        if future and (late or future in before):
            others.append((future in before, -abs(chance - 0.5), -id, future))
    futures = [likeliest, *(future for *_, future in sorted(others, reverse=True))]
    return list(dict.fromkeys(filter(None, futures)))[:MAX_HEDGES]
