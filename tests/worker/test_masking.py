"""No credential is in a job's log, however its output is split."""

import base64
import bisect
import json
import os
import random
import shlex
import subprocess
import time
from pathlib import Path
from unittest import mock
from urllib.parse import quote

import pytest

from tollgate.protocol.messages import NamedSecrets
from tollgate.worker.logs import JobLog
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.secrets import masking
from tollgate.worker.secrets.masking import KnownSecrets, Mask
from tollgate.worker.secrets.variables import passwords_in

SECRETS = ["made-up-token", "two words", "two words more", "test-secret", "/ends+as+it+begins/"]


def masked(chunks, secrets=SECRETS, **options):
    mask = Mask(secrets, **options)
    return b"".join([*map(mask.feed, chunks), mask.end()])


@pytest.mark.parametrize(
    ("printed", "shown"),
    [
        (b"Bearer made-up-token\n", b"Bearer ***\n"),
        (b"mmade-made-up-token, two words", b"mmade-***, ***"),
        (b"two words more, test-secret", b"***, ***"),
        (b"got /ends+as+it+begins/ here", b"got *** here"),
        (
            b"+ x\n++ export NPM_TOKEN=from-a-file\nit is from-a-file",
            b"+ x\n++ export NPM_TOKEN=***\nit is ***",
        ),
        (b"+ DB_PASS='from a file' CC=clang-19 make", b"+ DB_PASS='***' CC=clang-19 make"),
        (b"get https://ci:SECRET@host/x failed", b"get https://***@host/x failed"),
        (b"https://ann@corp:SE/C#R@T@host", b"https://***@host"),
        (b"https://ci:123456@host/@scope", b"https://***@host/@scope"),
        (b"'redis://:SECRET@host'", b"'redis://***@host'"),
        (b"https://0123456789abcdef@host", b"https://***@host"),
        (b"https://s3/x?n=1&X-Amz-Signature=SECRET&m=2", b"https://s3/x?n=1&X-Amz-Signature=***&m=2"),
        (rb'"https://s3/x?n=1\u0026Signature=SECRET"', rb'"https://s3/x?n=1\u0026Signature=***"'),
        (b"https://s3/x?n=1&amp;sig=SECRET", b"https://s3/x?n=1&amp;sig=***"),
        (b"\x1b[32mNPM_TOKEN=from-a-file\x1b[0m", b"\x1b[32mNPM_TOKEN=***"),
        (b"\x1b[KA_TOKEN\x1b[m\x1b[K=from-a-file", b"\x1b[KA_TOKEN\x1b[m\x1b[K=***"),
        (b"\x1b[1mAuthorization\x1b[0m: Bearer x", b"\x1b[1mAuthorization\x1b[0m: ***"),
        (rb"b'GET /\r\nAuthorization: Bearer x\r\n'", rb"b'GET /\r\nAuthorization: ***"),
        (rb"'CC=cc\nA_TOKEN=from-a-file'", rb"'CC=cc\nA_TOKEN=***"),
        (b"http :80 Authorization:Bearer x", b"http :80 Authorization:***"),
        (b"http :80 authorization:Bearer x", b"http :80 authorization:***"),
        (b"http :80 authorization:ApiKey x", b"http :80 authorization:***"),
        (b"http :80 AUTHORIZATION:hidden-value", b"http :80 AUTHORIZATION:***"),
        (b"http :80 proxy-authorization:hidden-value", b"http :80 proxy-authorization:***"),
        (b"http :80 x-forwarded-authorization:hidden-value", b"http :80 x-forwarded-authorization:***"),
        (b"> Task :authorization:test FAILED", b"> Task :authorization:test FAILED"),
        (b"> Task :user-authorization:test FAILED", b"> Task :user-authorization:test FAILED"),
        (b"//a/authorization:unit_test FAILED", b"//a/authorization:unit_test FAILED"),
        (b"test authorization::denies ... FAILED", b"test authorization::denies ... FAILED"),
        (b"{'Authorization': 'Bearer x', 'a': 1}", b"{'Authorization': '***', 'a': 1}"),
        (b'{"url":"http://host:80","by":"ann@corp"} ssh://git@host https://npm:4873/@scope \xff made-', None),
    ],
)
def test_a_credential_is_masked_wherever_the_chunks_end(printed, shown):
    splits = [[printed[:cut], printed[cut:]] for cut in range(len(printed))]
    for chunks in (*splits, [bytes([byte]) for byte in printed]):
        assert masked(chunks) == (shown or printed), chunks


def shown_by_job(printed, variables, command="true", listed=()):
    mask = Mask()
    mask.cover(NamedSecrets(listed, (command,)), variables)
    return mask.feed(printed) + mask.end()


SECRET_NAMES = """NPM_TOKEN PGPASSWORD AWS_SECRET_ACCESS_KEY npm_config__authToken API_KEY APIKEY DB_PASS
    MYSQL_PWD GH_PAT TOKEN_PROD SLACK_WEBHOOK_URL"""
PLAIN_NAMES = "PATH PWD OLDPWD TOKENIZERS_PARALLELISM GIT_AUTHOR_EMAIL KEYBOARD TOKEN_FILE MONKEY BYPASS"


@pytest.mark.parametrize("name", [*SECRET_NAMES.split(), *PLAIN_NAMES.split()])
def test_a_variables_name_says_whether_it_is_secret(name):
    wanted = b"***" if name in SECRET_NAMES.split() else b"its-value"
    assert shown_by_job(b"its-value", {name: "its-value"}) == wanted
    assert shown_by_job(b"its-value", {}, f'export {name}="its-value"; make') == wanted


def test_a_short_value_is_masked_only_if_the_operator_lists_it():
    variables = {"USE_TOKEN": "true", "PIN": "1234", "UNSET": ""}
    assert shown_by_job(b"true 1234", variables, listed=("PIN", "UNSET", "MISSING")) == b"true ***"


def test_a_secret_that_is_given_to_tries_is_masked_unless_it_is_a_mere_switch():
    variables = {"STRIPE_SK": "made-up", "USE_TOKEN": "1"}
    (mask := Mask()).cover(NamedSecrets(of_tries=(*variables, "UNSET")), variables)
    assert mask.feed(b"made-up 1") + mask.end() == b"*** 1"


def test_a_secret_is_masked_in_the_forms_that_programs_print():
    secret = """begin'and"then/é+end-of-it"""
    trace = subprocess.run(["bash", "-xc", ': "$0"', secret.replace("é", "")], capture_output=True).stderr
    assert b"begin" not in shown_by_job(trace, {"A_TOKEN": secret.replace("é", "")})
    for printed in (json.dumps(secret), quote(secret, safe="")):
        assert shown_by_job(printed.encode(), {"A_TOKEN": secret}).strip(b'"') == b"***"
    for user in ("", "a:", "ab:", "abc:"):
        header = base64.b64encode(f"{user}{secret}".encode())
        assert len(shown_by_job(header, {"A_TOKEN": secret})) <= len(b"YWJjOmJl***aXQ=")


@pytest.mark.parametrize(
    "printed",
    [
        pytest.param("a/b%20%27c%22%26%2A~%C3%A9", id="Python's quote"),
        pytest.param("a%2Fb+%27c%22%26%2A~%C3%A9", id="urlencode"),
        pytest.param("a%2Fb%20'c%22%26*~%C3%A9", id="encodeURIComponent"),
        pytest.param("a%2Fb+%27c%22%26*%7E%C3%A9", id="URLSearchParams"),
        pytest.param("a%2fb+%27c%22%26%2a~%c3%a9", id="curl"),
        pytest.param(r"a/b \u0027c\"\u0026*~é", id="Gson"),
        pytest.param(r"a/b \u0027c\u0022\u0026*~\u00E9", id=".NET's JSON"),
        pytest.param("a/b &#x27;c&quot;&amp;*~&#233;", id="HTML"),
        pytest.param(r"a/b 'c\"&*~é", id="JSON.stringify"),
        pytest.param(r"a/b 'c\"\u0026*~é", id="Go's JSON"),
        pytest.param(r"a\/b 'c\"&*~\u00e9", id="PHP's JSON"),
        pytest.param(r'a/b \'c"&*~é', id="repr"),
        pytest.param(r'a/b \'c"&*~\xc3\xa9', id="repr of bytes"),
        pytest.param("""a/b '"'"'c"&*~é""", id="shlex"),
    ],
)
def test_and_in_each_librarys_own_way(printed):
    assert shown_by_job(printed.encode(), {"A_TOKEN": """a/b 'c"&*~é"""}) == b"***"


def in_chunks(chance, mask, printed):
    cuts = sorted(chance.sample(range(len(printed)), chance.randrange(min(len(printed), 12))))
    chunks = (printed[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True))
    return b"".join([*map(mask.feed, chunks), mask.end()])


ESCAPES = {
    "URL": lambda letter: "".join(f"%{byte:02x}" for byte in letter.encode()),
    "JSON": lambda letter: "".join(f"\\u{half}" for half in letter.encode("utf-16-be").hex(" ", 2).split()),
    "HTML": lambda letter: f"&#{ord(letter)};",
}


@pytest.mark.parametrize(("kind", "always"), [("URL", "%"), ("JSON", "\\"), ("HTML", "&")])
def test_and_whichever_of_its_characters_are_escaped_and_wherever_the_chunks_end(kind, always):
    chance = random.Random(1)
    for _ in range(300):
        secret = "".join(chance.choices("abc41/+=%&\\é🔑", k=12))
        escaped = (
            ESCAPES[kind](each) if each == always or chance.random() < 0.4 else each for each in secret
        )
        (mask := Mask()).cover(NamedSecrets(), {"A_TOKEN": secret})
        assert in_chunks(chance, mask, f"<{''.join(escaped)}> 5%".encode()) == b"<***> 5%", secret


@pytest.mark.parametrize("user", ["bot:", "ci:", "anna:"])
@pytest.mark.parametrize("password", ["k7Qw2x", "k7Qw2xZ"])
def test_a_short_password_is_masked_in_base64(user, password):
    shown = shown_by_job(base64.b64encode(f"{user}{password}".encode()), {"DB_PASSWORD": password})
    before, _, after = shown.partition(b"***")
    assert len(before) <= len(user) * 4 // 3 + 1 and len(after.rstrip(b"=")) <= 1


CONNECTIONS = [
    "jdbc:postgresql://db/app?user=app&password={}&ssl=true",
    "jdbc:sqlserver://db;user=app;password={}",
    "jdbc:oracle:thin:app/{}@db:1521/app",
    "Server=db;User Id=app;Password={};",
    "Server=db; User Id=app; Password='{}'",
    "Driver={{SQL Server}};UID=app;PWD={{{}}}",
    "host=db user=app password={} sslmode=require",
    "AccountName=app;AccountKey={};EndpointSuffix=example",
    "app:{}@tcp(db:3306)/app",
    "-Xmx1g -Ddb.password={}",
]


@pytest.mark.parametrize("form", CONNECTIONS)
def test_the_password_in_a_connection_string_is_masked_anywhere(form):
    value = form.format("m4de+up==")
    assert shown_by_job(b"app m4de+up==", {"PLAIN": value}) == b"app ***"
    assert shown_by_job(b"app m4de+up==", {}, f"migrate {shlex.quote(value)}") == b"app ***"


@pytest.mark.parametrize(
    "form",
    [
        "nats://u:{}@a:4222,nats://u:{}@b:4222",
        "amqp://u:{}@a/v;amqp://u:{}@b/v",
        '["redis://:{}@a","redis://:{}@b"]',
        "https://u:{}@a|https://b:8080|https://u:{}@c",
        "nats://u:{}@a:4222,u:{}@b:4222",
    ],
)
def test_each_password_in_a_list_of_urls_is_masked_by_itself(form):
    value = form.format("m4de-up-one", "m4de-up-two")
    assert shown_by_job(b"m4de-up-one m4de-up-two", {"PLAIN": value}) == b"*** ***"
    assert shown_by_job(b"m4de-up-one m4de-up-two", {}, f"migrate {shlex.quote(value)}") == b"*** ***"


@pytest.mark.parametrize("password", ["m4de,up", "m4de://up", "m4de@up,too"])
def test_a_password_that_looks_like_a_list_is_masked_whole(password):
    assert shown_by_job(password.encode(), {"PLAIN": f"nats://u:{password}@a"}) == b"***"


def test_a_list_without_logins_has_no_password():
    assert not passwords_in("https://a/x?to=ann,someone.with.a.long.name@corp,https://b:8080/@scope")


def test_a_traced_value_of_endless_fields_gives_few_passwords():
    assert len(passwords_in("token=" * 10_000)) == 1


def test_and_in_one_that_the_worker_has_never_seen():
    assert (
        masked([b"no Server=db;Pass", b"word=m4de-up;Pooling=no"]) == b"no Server=db;Password=***;Pooling=no"
    )


@pytest.mark.parametrize(
    ("printed", "shown"),
    [
        *(
            (f"got {mark}{'Madeup0' * 5} here", "got *** here")
            for mark in ("ghs_", "github_pat_", "glpat-", "npm_")
        ),
        ("got eyJtYWRlIjoidXAifQ.eyJtYWRlIjoidXAifQ.bWFkZS11cA.", "got ***."),
        ('{"access_token": "made-up", "expires_in": 1}', '{"access_token": "***", "expires_in": 1}'),
        ('{"SecretAccessKey":"made-up","a":1}', '{"SecretAccessKey":"***","a":1}'),
        ("npm_config_fetch_retry_maxtimeout_2 test_ghp_is_refused_by_the_server_2", None),
    ],
)
def test_a_fetched_token_is_masked_if_its_issuer_marks_it(printed, shown):
    for cut in range(len(printed)):
        assert masked([printed[:cut].encode(), printed[cut:].encode()]).decode() == (shown or printed)


TOKEN = "tok_Ab3dEf6hIj9kLm2nOp5qRs8tUv1wXy4zQq7r"


@pytest.mark.parametrize(
    ("printed", "shown"),
    [
        (f"assert '{TOKEN[:12]}...{TOKEN[-13:]}' == 'x'", "assert '***...***' == 'x'"),
        (f"FAILED a.py - got '{TOKEN[:20]}...\n", "FAILED a.py - got '***...\n"),
        (f"{{'a': 1...{TOKEN[-9:]}'}}", "{'a': 1...***'}"),
    ],
)
@pytest.mark.parametrize("is_given", [True, False])
def test_a_shortened_secret_is_masked_if_the_job_has_it(printed, shown, is_given):
    """Otherwise the mask would tell the job which of its guesses begin as the secret does."""
    chance = random.Random(1)
    for _ in range(30):
        (mask := Mask()).cover(NamedSecrets(), {"API_TOKEN": TOKEN})
        mask.follow(mock.Mock(checkout=Path("/"), find=Path), {"API_TOKEN": TOKEN} if is_given else {})
        assert in_chunks(chance, mask, printed.encode()).decode() == (shown if is_given else printed)


@pytest.mark.parametrize(
    ("variable", "value", "file"),
    [
        ("API_TOKEN_FILE", "current", "current"),
        ("SECRETS_DIR", "", "current"),
        ("SECRETS_DIR", "", "another"),
    ],
)
def test_a_file_that_is_renewed_is_learnt_again(tmp_path, variable, value, file):
    (tmp_path / "current").write_text("the-old-one")
    (mask := Mask()).cover(NamedSecrets(), {variable: str(tmp_path / value)})
    (tmp_path / "next").write_text("the-new-one")
    (tmp_path / "next").replace(tmp_path / file)
    assert mask.feed(b"the-old-one the-new-one") + mask.end() == b"*** ***"


@pytest.mark.parametrize("gap", ["\n", "\r\n", r"\n", "\nE       ", "\x1b[0m\n\x1b[1m\x1b[31mE   "])
@pytest.mark.parametrize("width", [60, 64, 76])
def test_and_in_base64_that_is_broken_into_lines(width, gap):
    secret = "made-up-0123456789abcdef"
    for before in range(30, 60):
        encoded = base64.b64encode(f"{'x' * before}{secret}".encode()).decode()
        printed = f"{encoded[:width]}{gap}{encoded[width:]}\n".encode()
        for chunks in ([printed], [bytes([byte]) for byte in printed]):
            (mask := Mask()).cover(NamedSecrets(), {"A_TOKEN": secret})
            shown = b"".join([*map(mask.feed, chunks), mask.end()])
            assert b"***" in shown and len(shown) <= len(printed) - len(secret), printed


@pytest.mark.parametrize(
    ("file", "variables", "command"),
    [
        ("any", {"NPM_TOKEN_FILE": "{}/any"}, "true"),
        ("any", {"GOOGLE_APPLICATION_CREDENTIALS": "{}/any"}, "true"),
        ("any", {"LISTED": "{}/any"}, "true"),
        ("any", {"SECRETS_DIR": "{}"}, "true"),
        ("deploy.key", {"PLAIN": "{}/deploy.key"}, "true"),
        ("token", {"PLAIN": "{}"}, "true"),
        ("any", {}, "TOKEN_FILE={}/any make"),
        ("token", {}, 'login "$(cat {}/token)"'),
    ],
)
def test_a_secret_in_a_file_that_the_job_names_is_masked_anywhere(tmp_path, file, variables, command):
    (tmp_path / file).write_text('\ufeffa-bare-one\r\n{"user": "builder", "password": "a-set-one"}\n')
    variables = {name: value.format(tmp_path) for name, value in variables.items()}
    shown = shown_by_job(b"builder a-bare-one a-set-one", variables, command.format(tmp_path), ("LISTED",))
    assert shown == b"builder *** ***"


@pytest.mark.parametrize("shell", ["bash", "dash"])
@pytest.mark.parametrize("use", ['true "$(cat $PWD/token)"', 'export A_KEY="$(cat $PWD/file)"'])
def test_so_is_one_in_a_file_that_only_its_trace_names(tmp_path, shell, use):
    (tmp_path / "token").symlink_to("file")
    command = f"{shell} -xc '{use}; echo the end'"
    assert_hidden_wherever_the_chunks_end(tmp_path, command, "user: ann\nword: hidden\n")


@pytest.mark.parametrize("way", ["true", "cd ..; cd job", "(cd /)"])
def test_so_is_one_in_a_file_that_is_read_by_a_relative_path(tmp_path, way):
    (folder := tmp_path / "job").mkdir()
    command = f"dash -xc '{way}; DB_CREDENTIALS=$(cat file); echo the end'"
    start = tmp_path / "other" if "job" in way else folder
    assert_hidden_wherever_the_chunks_end(folder, command, "user: ann\nword: hidden\n", start=start)


def test_other_files_are_not_taken_for_secrets(tmp_path):
    (folder := tmp_path / "tools").mkdir()
    for file in (folder / "notes", folder / "token.py", tmp_path / "outside"):
        file.write_text("plain text")
    (folder / "token").symlink_to(tmp_path / "outside")
    os.mkfifo(folder / "key")
    assert shown_by_job(b"plain text", {"TOOLS": str(folder), "NOTES": f"{folder}/notes"}) == b"plain text"


def test_each_line_of_a_key_is_masked():
    variables = {"DEPLOY_KEY": "{\nfirst-line\r\nsecond-line\n}\n"}
    assert shown_by_job(b"{ first-line second-line }", variables) == b"{ *** *** }"


KEY_LINES = [base64.b64encode(b"%d" % number * 48).decode() for number in range(3)] + ["c2hvcnQ="]
PEM = "\n".join(["-----BEGIN RSA PRIVATE KEY-----", *KEY_LINES, "-----END RSA PRIVATE KEY-----"])
IN_FILES = {
    "symbols": "ab$hidden&x(y",
    "spaces": "correct hidden horse",
    "a quote": "it's-hidden",
    "JSON": '{"type": "account", "key": "hidden"}',
    "PEM": PEM,
    "base64": "\n".join(KEY_LINES),
    "PEM in JSON": json.dumps({"type": "account", "private_key": PEM}, indent=2),
}
PRINTERS = {
    "sh": """sh -xc 'DEPLOY_KEY=$(cat file); echo "$DEPLOY_KEY"; echo the end'""",
    "bash": """bash -xc 'DEPLOY_KEY=$(cat file); echo "$DEPLOY_KEY"; echo the end'""",
    "own prompt": """PS4='> ' sh -xc 'DEPLOY_KEY=$(cat file); echo the end'""",
    "env": """env -i "DEPLOY_KEY=$(cat file)" env; echo the end""",
}


def assert_hidden_wherever_the_chunks_end(folder, command, secret, **options):
    (folder / "file").write_text(secret)
    printed = subprocess.check_output(f"({command}) 2>&1", shell=True, cwd=folder)
    parts = [part.encode() for part in ("hidden", *KEY_LINES) if part in secret]
    assert all(part in printed for part in parts)
    for chunks in (
        [bytes([byte]) for byte in printed],
        *([printed[:n], printed[n:]] for n in range(len(printed))),
    ):
        shown = masked(chunks, **options)
        assert shown.endswith(b"\nthe end\n") and not any(part[:8] in shown for part in parts), chunks


@pytest.mark.parametrize("secret", IN_FILES.values(), ids=IN_FILES)
@pytest.mark.parametrize("command", PRINTERS.values(), ids=PRINTERS)
def test_a_secret_from_a_file_is_masked(tmp_path, command, secret):
    assert_hidden_wherever_the_chunks_end(tmp_path, command, secret)


@pytest.mark.parametrize("shell", ["bash", "dash"])
def test_so_is_one_with_lines_of_any_form(tmp_path, shell):
    command = f"{shell} -xc 'DB_CREDENTIALS=$(cat file); echo the end'"
    assert_hidden_wherever_the_chunks_end(tmp_path, command, "user: ann\nword: hidden\n")


@pytest.mark.parametrize(
    ("command", "secret"),
    [
        ("""bash -xc ': -H "Authorization: Bearer $(cat file)"'""", "hidden"),
        ("printf 'all:\\n\\tNPM_TOKEN=$(shell cat file) true' | make -f -", "hidden"),
        ("cat file; echo", PEM),
        ("echo $(cat file)", PEM),
        ("sed 's/^/E       /' file; echo", PEM),
        ("sed 's/^/12:00:01 web_1 | /' file; echo", f"A_KEY={PEM}"),
        ("sed 's/^/E       /' file | head -5", PEM),
        ("cat file; echo", PEM.replace("\n", "\nProc-Type: 4,ENCRYPTED\n\n", 1)),
    ],
    ids=["header", "make", "key", "key on one line", "pytest", "logger", "cut short", "with headers"],
)
def test_and_one_that_other_output_marks(tmp_path, command, secret):
    assert_hidden_wherever_the_chunks_end(tmp_path, f"{command}; echo the end", secret)


@pytest.fixture
def most_forms(monkeypatch):
    monkeypatch.setattr(masking, "MOST_FORMS", 500)
    return masking.MOST_FORMS


def test_the_workers_own_secrets_leave_room_for_traced_ones(tmp_path, most_forms):
    (tmp_path / "token").write_text("from-a-file")
    many = "\n".join(f"number-{number}" for number in range(most_forms))
    (mask := Mask(start=tmp_path)).cover(NamedSecrets(), {"A_TOKEN": many})
    shown = mask.feed(b"+ B_TOKEN=hidden\n+ cat token\nuse hidden from-a-file\n") + mask.end()
    assert shown.endswith(b"use *** ***\n")


@pytest.mark.parametrize(
    "trace",
    [
        "+ cat a.key\n+ cat token",
        "".join(f"+ key=message_{number}\n" for number in range(5000)) + "+ cat token",
        "+ cat README token",
        "+ cat 'READ ME' 'my token'",
        "+ cat my token",
        "+ export NPM_TOKEN_FILE=npm\n+ cat npm",
        "+ NPM_TOKEN_FILE='{}/npm' A=b publish",
        "+ export API_KEY=abcdefgh NPM_TOKEN_FILE=npm\n+ cat npm",
        "+ export SECRETS_DIR={0}\n+ cat {0}/npm",
    ],
    ids=[
        "keys",
        "a loop",
        "two files",
        "quoted",
        "a space",
        "exported",
        "for one command",
        "second",
        "a folder",
    ],
)
def test_a_traced_file_is_learnt_whatever_else_the_trace_shows(tmp_path, trace):
    (tmp_path / "a.key").write_bytes(base64.encodebytes(os.urandom(6000)))
    (tmp_path / next(name for name in ("my token", "npm", "token") if name in trace)).write_text("hidden")
    printed = f"{trace.format(tmp_path)}\n+ true --login hidden\n"
    assert masked([printed.encode()], start=tmp_path).endswith(b"--login ***\n")


@pytest.mark.parametrize("is_traced", [False, True])
def test_a_named_file_is_learnt_though_the_job_fetches_it_later(tmp_path, is_traced):
    mask, file = Mask(start=tmp_path), tmp_path / "npm"
    mask.cover(NamedSecrets(), {} if is_traced else {"NPM_TOKEN_FILE": str(file)})
    mask.feed(f"+ NPM_TOKEN_FILE={file}\n".encode() * is_traced + b"+ fetch\ndone\n")
    file.write_text("hidden")
    (tmp_path / "VERSION").write_text("release-1")
    shown = mask.feed(b"+ cat npm\n+ cat VERSION\n+ true --login hidden release-1\n") + mask.end()
    assert shown.endswith(b"--login *** release-1\n")


def test_a_log_that_the_job_writes_is_not_taken_for_such_a_file(tmp_path):
    mask = Mask(start=tmp_path)
    mask.feed(b"+ AUTH_LOG_FILE=service.log\n+ serve\ndone\n")
    (tmp_path / "service.log").write_text("connection-refused")
    assert (mask.feed(b"+ cat service.log\nconnection-refused\n") + mask.end()).endswith(b"refused\n")


@pytest.mark.parametrize("name", ["LOG_TOKEN_FILE", "AZURE_LOG_ANALYTICS_KEY_FILE"])
def test_but_the_key_of_a_service_for_logs_is(tmp_path, name):
    mask = Mask(start=tmp_path)
    mask.feed(f"+ {name}=fetched\n+ fetch\ndone\n".encode())
    (tmp_path / "fetched").write_text("hidden-value")
    assert b"hidden-value" not in mask.feed(b"+ cat fetched\n+ true hidden-value\n") + mask.end()


def test_such_a_file_is_learnt_if_its_variable_is_named_like_a_secret(tmp_path):
    mask, file = Mask(start=tmp_path), tmp_path / ".fetched"
    mask.feed(f"+ export NPM_CREDENTIALS={file}\n+ fetch\ndone\n".encode())
    file.write_text("hidden-value")
    assert b"hidden-value" not in mask.feed(f"+ cat {file}\n+ true hidden-value\n".encode()) + mask.end()


def test_many_secrets_that_begin_alike_are_found_wherever_the_chunks_end():
    secrets, printed = [f"message_{number}!" for number in range(200)], b"message_ message_17! message_170!"
    for end in range(len(printed)):
        assert masked([printed[:end], printed[end:]], secrets) == b"message_ *** ***"


def test_secrets_of_many_lengths_cost_few_searches_where_only_their_beginning_shows(monkeypatch):
    known, searches = KnownSecrets(), mock.Mock(wraps=bisect)
    known.add(b"src/%s%d" % (b"m" * (number % 80), number) for number in range(5000))
    monkeypatch.setattr(masking, "bisect", searches)
    assert known.hide(b"src/a.c src/z.c src/mm2\n" * 100) == b"src/a.c src/z.c ***\n" * 100
    assert len(searches.mock_calls) <= 3 * 300


def test_every_secret_in_the_output_is_a_candidate_and_so_is_one_that_its_end_begins():
    chance = random.Random(1)
    for _ in range(200):
        words = [b"aaaa" + bytes(chance.choices(b"ab", k=chance.randrange(12))) for _ in range(200)]
        (known := KnownSecrets()).add(words)
        data = bytes(chance.choices(b"aaabc", k=60))
        assert {each for each in words if each in data} <= {*known.candidates(data)}
        begun = [at for at in range(60) for each in words if each.startswith(data[at:]) and each != data[at:]]
        assert known.start_of_last(data) <= min(begun, default=60)


def test_and_one_after_more_than_can_be_remembered(most_forms):
    traces = b"".join(b"+ A_TOKEN=number-%d\n" % number for number in range(most_forms))
    assert b"hidden" not in masked([traces, b"+ A_TOKEN=hidden\n"])


@pytest.mark.parametrize(
    "printed",
    [
        b"sorted(rows, key=lambda row: row.id)\n",
        b"+ GH_TOKEN= pytest\npytest failed\n",
        b"ab12" * 16 + b"  a.tar\n" + b"cd34" * 16 + b"\nFAILED\n",
        b"+ USE_TOKEN=1\n+ make test\nFAILED\n",
        b"+ USE_TOKEN=1\n" + b"the trace is off\n" * 40 + b"+ true\n",
        b"+ USE_TOKEN=1\nFAILED\n",
        b"expected -----BEGIN PRIVATE KEY----- but got nothing\nFAILED\n",
    ],
)
def test_other_output_stays(printed):
    assert masked([printed]) == printed


def test_the_output_of_a_command_that_dash_gives_a_secret_stays():
    assert masked([b"+ A_TOKEN=hidden make\nFAILED\n+ true\n"]) == b"+ A_TOKEN=***\nFAILED\n+ true\n"


def test_a_word_that_a_test_prints_is_not_hidden_from_then_on():
    assert (
        masked([b"CSRF_TOKEN=missing\nFAILED\nit is missing\n"]) == b"CSRF_TOKEN=***\nFAILED\nit is missing\n"
    )


def test_an_ordinary_word_as_a_password_spoils_no_name():
    mask = Mask(["postgres", "s3cr3t-value"])
    assert mask.name("test_postgres.py::test_login[postgres]") == "test_postgres.py::test_login[***]"
    assert mask.name("test_login_0_s3cr3t-value") == "test_login_0_***"


def test_an_unfinished_line_shows_at_once():
    assert Mask(SECRETS).feed(b"tests/test_a.py: ....") == b"tests/test_a.py: ...."


@pytest.mark.parametrize(
    "word", [b"+", b"+ ", b"://a:", b"://", b"?a", b"m", b"@", b"\x1b[0m", b"a:", b"A_KEY='x' ", b"A_KEY=x\n"]
)
def test_an_endless_word_is_neither_held_back_nor_slow(word):
    mask, began = Mask(SECRETS), time.thread_time()
    # Each of a secret's assignments is masked, which costs far more than passing a byte on.
    printed = word * (2**16 if word.startswith(b"A_KEY") else 2**18)
    assert len(mask.feed(printed)) > len(printed) // 2
    assert time.thread_time() - began < 2


LINES = [b"%08x" % (number * 2654435761 % 2**32) for number in range(1, 1801)]


def test_many_secrets_are_masked_wherever_the_chunks_end():
    secrets, printed = [line.decode() for line in LINES[:200]], b"a %s, %s." % (LINES[7], LINES[150])
    assert {masked([printed[:n], printed[n:]], secrets) for n in range(len(printed))} == {b"a ***, ***."}


@pytest.mark.parametrize("repeated", [b"+ cat token\n", b"G" * 64 + b"  file\n"], ids=["trace", "checksums"])
def test_a_secret_of_many_lines_does_not_hold_the_worker_up(tmp_path, repeated):
    (tmp_path / "token").write_bytes(b"\n".join(LINES))
    began = time.thread_time()
    shown = masked([b"+ cat token\n", repeated * 8000, LINES[-1]], start=tmp_path)
    assert shown.endswith(b"\n***") and time.thread_time() - began < 10


def test_a_login_is_masked_in_a_very_long_word():
    printed = b"https://ci:SECRET@host," * 2000
    for size in range(9000, 9023):
        chunks = (printed[start : start + size] for start in range(0, len(printed), size))
        assert b"SECRET" not in masked(chunks)


def test_the_limit_cuts_no_credential_in_half():
    log = JobLog(400, Mask(SECRETS))
    for _ in range(100):
        log.write(b"made-up-token")
    log.close()
    assert "*" in log.excerpt() and not {"made", "token"} & {*log.excerpt().replace("-", " ").split()}


def test_a_worker_knows_new_tokens_and_each_form_of_a_login(tmp_path, monkeypatch):
    monkeypatch.setenv("GITEA_TOKEN", "of-the-forge")
    monkeypatch.setenv("MIRROR", "http://ann:of-a-mirror@127.0.0.1")
    sandbox = Sandbox(Isolation(enabled=False), tmp_path, tmp_path)
    (tmp_path / "admin").write_text("old-token\nnew-token # name: ann\n")
    (tmp_path / "git-credentials").write_text(
        "https://ci:pass%23word@a\nhttp://ci:mal#formed@b\nssh://git@c\n"
    )
    header = base64.b64encode(b"ci:pass#word")
    printed = b"of-the-job of-the-forge of-a-mirror new-token pass%23word pass#word mal#formed " + header
    secrets = sandbox.secrets("curl http://job:of-the-job@127.0.0.1 --user ann@corp")
    assert set(masked([printed], secrets).split()) == {b"***"}
    assert masked([b"ssh://git@c"], secrets) == b"ssh://git@c"


def test_a_secret_that_ends_as_it_begins_is_masked_at_the_end_of_a_chunk():
    assert masked([b"got #hidden#", b" here"], ["#hidden#"]) == b"got *** here"
