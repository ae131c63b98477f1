"""What `[[classes]]` takes, and what each gate makes of it."""

import pytest

from tests.test_config import LEAST
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError

BOTS = '[[classes]]\nname = "bots"\nmax_queued = 2\n'


def load(folder, text):
    (folder / "file").write_text(LEAST + text)
    return load_config(folder / "file")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('[[classes]]\nname = "bots"', "max_queued"),
        (BOTS.replace("2", "0"), "max_queued"),
        (BOTS + "approvers = []", "approvers"),
        (BOTS + 'approvers = ["a"]\n' + BOTS, "same name"),
        (BOTS + BOTS.replace("bots", "others"), "put it last"),
        (BOTS + 'authors = ["a"]', "those of pull requests"),
    ],
)
def test_a_class_that_would_not_do_what_it_seems_to_is_refused(tmp_path, text, complaint):
    with pytest.raises(TollgateError, match=complaint):
        load(tmp_path, text)


def test_a_gate_inherits_the_classes_or_has_its_own_and_a_sign_in_serves_all(tmp_path):
    gates = "".join(f'[[gates]]\nname = "{name}"\nbranch = "{name}"\n' for name in ("same", "own"))
    own = '[[gates.classes]]\nname = "few"\nmax_queued = 1\napprovers = ["b"]\n'
    every_gate = load(tmp_path, f'{BOTS}approvers = ["a"]\n{gates}{own}').every_gate
    assert [gate.classes[0].name for gate in every_gate] == ["bots", "bots", "few"]
    assert {gate.class_approvers for gate in every_gate} == {("a", "b")}
