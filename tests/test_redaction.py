"""No credential is shown, and a line of `git-credentials` that can't be read is named."""

import json
import subprocess
import sys

import pytest

from tollgate.base.config import Config, Job, Repo, Security
from tollgate.base.errors import TollgateError, redact
from tollgate.forge.interface import ForgeError
from tollgate.local.preflight import check_tokens
from tollgate.runtime.git_auth import shown_url
from tollgate.runtime.logins import read_logins
from tollgate.runtime.tokens import Tokens, create_tokens


@pytest.mark.parametrize("login", ["ci:SECRET", "SECRET", "ci:SECRET#2027", "ci:12/SECRET", "ci:a@SECRET?b"])
def test_a_login_is_dropped_whatever_it_holds(login):
    assert redact(f"can't reach 'https://{login}@host/x': no") == "can't reach 'https://host/x': no"


def test_other_forms_of_a_secret_are_dropped_too():
    assert redact("https://s3/x?X-Amz-Signature=SECRET&n=1") == "https://s3/x?X-Amz-Signature=***&n=1"
    assert (
        redact("Unsupported proxy syntax in 'ci:SECRET@proxy:x'") == "Unsupported proxy syntax in 'proxy:x'"
    )
    assert shown_url("https://ci:SEC RET@host/x") == "https://host/x"


@pytest.mark.parametrize(
    "text",
    ["https://npm:4873/@scope/name", "https://host/ann@corp", "'a:refs/tollgate/branches/main/@fence'"],
)
def test_what_is_no_secret_stays(text):
    assert redact(text) == text


def test_no_error_of_the_gates_shows_a_login():
    assert str(ForgeError("https://ci:SECRET@gitea does not answer")) == "https://gitea does not answer"


def test_the_log_holds_no_login_even_in_a_traceback():
    script = """
import structlog, sys
from tollgate.runtime.process import log_to_stderr
log_to_stderr()
structlog.get_logger().error("failed", url=sys.argv[1], exc_info=ValueError(sys.argv[1]))
"""
    logged = subprocess.run(
        [sys.executable, "-c", script, "http://ci:SECRET@host"], capture_output=True
    ).stderr
    assert json.loads(logged)["exception"] == "ValueError: http://host" and b"SECRET" not in logged


@pytest.mark.parametrize(
    "line",
    [
        *(
            f"http://ci:{password}@host"
            for password in ("SECRET#2027", "12#SECRET", "12/SECRET", "12?SECRET")
        ),
        *("http://ci:SEC RET@host", "http://ci:SECRET", "ci:SECRET@host", "SECRET", "ftp://ci:SECRET@host"),
        *("password=SECRET", "http://ci:SECRET@", "https://ci:SECRET@host#ann@example.com"),
    ],
)
async def test_check_names_a_malformed_line_and_does_not_quote_it(tmp_path, line):
    create_tokens(tmp_path)
    (tmp_path / "git-credentials").write_text(f"# Logins\nhttps://good:one@good\n{line}\n")
    config = Config(repo=Repo(url="x"), jobs=(Job(command="x"),), security=Security(tokens_dir=str(tmp_path)))
    with pytest.raises(TollgateError, match="line 3 of git-credentials is malformed") as raised:
        await check_tokens(config)
    assert "SEC" not in str(raised.value)
    assert [url.host for url in read_logins(Tokens(tmp_path)).urls] == ["good"]


def test_logins_as_people_save_them_are_read(tmp_path):
    lines = [
        "https://ann@corp:p%23@a/  # ann@corp's",
        "",
        " https://token@b:8443#note",
        "git@c:x",
        "ssh://git@d",
    ]
    (tmp_path / "git-credentials").write_text("\r\n".join(lines), encoding="utf-8-sig")
    urls, problem = read_logins(Tokens(tmp_path))
    assert ([url.host for url in urls], problem) == (["a", "b", "c", "d"], None)
    assert (urls[0].user, urls[0].password) == ("ann@corp", "p#")
