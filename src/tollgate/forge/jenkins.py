"""Asks Jenkins itself whether a run has passed, since its plugins can post `success` at a checkout.

See journal/bugs/185-jenkins-passes-at-checkout.md.
"""

import base64

import aiohttp
import msgspec
from msgspec.structs import replace
from yarl import URL

from tollgate.base.config import Security
from tollgate.base.errors import TollgateError
from tollgate.forge.ci_reports import JENKINS_RUN, CheckResult
from tollgate.forge.connection import forge_context
from tollgate.forge.interface import ForgeError
from tollgate.runtime.net import proxy_for
from tollgate.runtime.tokens import Tokens

# It holds `USER:API_TOKEN`.
TOKEN_FILE = "jenkins"
TIMEOUT = aiohttp.ClientTimeout(total=30, sock_connect=5)
_FAILURES = ("FAILURE", "UNSTABLE")


class _Run(msgspec.Struct):
    building: bool
    # A pipeline may set it while it is still building.
    result: str | None


class Jenkins:
    def __init__(self, url: str, security: Security, tokens: Tokens, session: aiohttp.ClientSession) -> None:
        self._url, self._tokens, self._session = f"{url.rstrip('/')}/", tokens, session
        self._tls = forge_context(security)

    async def confirmed(self, check: CheckResult) -> CheckResult:
        """A pass that links to a run of Jenkins becomes what that run is now. Raises if that is unknown."""
        if check.state != "passed" or not (link := JENKINS_RUN.fullmatch(check.url)):
            return check
        page = check.url.removesuffix(link[2] or "")
        # The login goes to no other address, whatever a status says.
        if not page.startswith(self._url) or {"?", "#"} & {*page} or "/../" in page:
            return check.as_no_pass(
                "its link is not below ci.jenkins_url, so correct that or Jenkins's own URL"
            )
        run = await self._read(page)
        if run.building or run.result is None:
            return replace(check, state="running", doubt="")
        if run.result in _FAILURES:
            return replace(check, state="failed", said="failure", doubt="")
        return check if run.result == "SUCCESS" else check.as_no_pass(run.result.lower())

    async def _read(self, page: str) -> _Run:
        try:
            login = base64.b64encode(self._tokens.own(TOKEN_FILE).encode()).decode()
        except TollgateError as error:
            raise ForgeError(f"{error}, as USER:API_TOKEN") from None
        # Jenkins encodes the slashes of a branch's name twice, and they must stay so.
        url = URL(f"{page}api/json?tree=building,result", encoded=True)
        try:
            async with self._session.get(
                url,
                headers={"Authorization": f"Basic {login}"},
                ssl=self._tls,
                proxy=proxy_for(url),
                timeout=TIMEOUT,
                allow_redirects=False,
            ) as response:
                if response.status != 200:
                    raise ForgeError(
                        f"Jenkins at {self._url} answers {response.status} for a run that has passed:"
                        f" the login in the token file `{TOKEN_FILE}` must be able to read its job"
                    )
                return msgspec.json.decode(await response.read(), type=_Run)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise ForgeError(
                f"can't read a run of Jenkins at {self._url}: {str(error) or 'timed out'}"
            ) from None
