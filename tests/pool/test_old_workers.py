"""What the leader puts before an old worker's command, run by a real shell."""

import os
import subprocess

import pytest
from msgspec.structs import replace

from tollgate.base.config import Job
from tollgate.packs.ticket import Ticket
from tollgate.pool.old_workers import for_worker
from tollgate.protocol.abilities import OWN, RERUN
from tollgate.protocol.messages import Held, Start

ORDER = Start(
    held=Held(build=1, shard=0, tree="t", job_digest="d", epoch=1),
    attempt=1,
    job=Job(command="sh -c 'echo $TOLLGATE_RUN'"),
    job_shard=0,
    ticket=Ticket("t", "t", "0", 0, base="b"),
    prepare_seconds=1,
    log_bytes=1,
)
SET_UP = """git init -qb trunk origin; cd origin
for file in real made; do touch $file; git add .; git -c user.name=a -c user.email=a@b commit -qm $file; done
git rev-parse HEAD~ HEAD; git clone -q --bare . ../origin.git; git clone -q ../origin.git ../checkout
git rev-parse HEAD >../checkout/.git/shallow"""


def words(command, folder):
    variables = {"PATH": os.environ["PATH"]}
    return subprocess.check_output(command, shell=True, cwd=folder, env=variables, text=True).split()


def test_a_script_finds_the_true_base_and_each_name_of_the_base(tmp_path):
    real, made = words(SET_UP, tmp_path)
    ticket = replace(ORDER.ticket, base=made, true_base=real, aliases=("origin/main", "origin/a'b", "a'b"))
    command = 'git diff --name-only "$TOLLGATE_TRUE_BASE"...HEAD; git fetch -q --prune'
    order = replace(ORDER, ticket=ticket, job=Job(command=f'{command}; git rev-parse origin/main "a\'b"'))
    assert words(for_worker(order, frozenset()).job.command, tmp_path / "checkout") == ["made", made, made]
    assert for_worker(order, OWN) is order


@pytest.mark.parametrize(("is_rerun", "abilities"), [(False, frozenset()), (True, OWN - {RERUN})])
def test_an_old_worker_that_starts_a_job_again_in_place_repeats_no_run(tmp_path, is_rerun, abilities):
    command = for_worker(replace(ORDER, is_rerun=is_rerun), abilities).job.command
    (first,), (second,) = words(command, tmp_path), words(command, tmp_path)
    assert len({ORDER.run, first, second}) == 3


def test_shards_on_old_workers_get_no_run_rather_than_one_each(tmp_path):
    order = replace(ORDER, job=replace(ORDER.job, shards=2))
    assert words(for_worker(order, frozenset()).job.command, tmp_path) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leader of 0.4.0 adds no steps")
def test_a_script_finds_the_true_base_after_a_roll_back(tmp_path):
    """No old release runs here. These are the variables about the tree that a real 0.4.0 gave a job."""
    real, _ = words(SET_UP, tmp_path)
    given = f"TOLLGATE_BASE={real} TOLLGATE_KIND=chain TOLLGATE_TREE=t"
    script = "git diff --name-only $TOLLGATE_TRUE_BASE...HEAD"
    assert words(f"{given} sh -c '{script}'", tmp_path / "origin") == ["made"]
