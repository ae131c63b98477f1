"""`tollgate login` at a provider that offers the scope `offline_access`, and then does not grant it."""

import json
import urllib.request

import pytest
from aiohttp import web

from tests.signin.test_tokens import config_for, id_token, idp  # noqa: F401
from tollgate.base.config import Security
from tollgate.base.errors import TollgateError
from tollgate.cli import login
from tollgate.cli.connection import Gate
from tollgate.cli.sessions import saved_session
from tollgate.coordinator.http.callers import Callers
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import json_errors, serve
from tollgate.runtime.tokens import Tokens

# ruff: noqa: F811


@pytest.fixture
async def gate(idp, monkeypatch):
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    monkeypatch.setattr(login.webbrowser, "open", lambda page: browser.open(page).close())
    monkeypatch.setenv("XDG_CONFIG_HOME", str(idp.folder))
    idp.scopes, app = ["offline_access"], web.Application(middlewares=[json_errors])
    Callers(config_for(idp), Tokens(idp.folder), idp.store, lambda: True).add_routes(app)
    async with serve(app, url := reserve_url(), Security()):
        yield Gate([url], "", None, None, False)


@pytest.mark.parametrize("refused_at", ["its page", "the code"])
async def test_it_begins_again_without_that_scope(idp, gate, refused_at):
    def consent(asked):
        idp.granted, idp.faults = id_token(idp, nonce=asked["nonce"]), {}
        if "offline_access" in asked["scope"]:
            if refused_at == "its page":
                return {"error": "invalid_scope"}
            idp.faults["/token"] = 400, json.dumps({"error": "not_allowed"})
        return {"code": "code"}

    idp.consent = consent
    await login._sign_in(gate, no_browser=False)
    assert saved_session(gate.urls)


@pytest.mark.parametrize(("error", "attempts"), [("invalid_scope", 2), ("access_denied", 1)])
async def test_only_once_and_for_no_other_refusal(idp, gate, error, attempts):
    idp.consent = lambda _: {"error": error}
    with pytest.raises(TollgateError, match=error):
        await login._sign_in(gate, no_browser=False)
    assert idp.asked.count("/authorization") == attempts
