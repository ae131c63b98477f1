"""Git's `http.*` settings, for the requests that the gate makes itself and for hosts that see no others."""

import contextlib
import functools
import os
import ssl
import urllib.request
from collections.abc import Mapping
from pathlib import Path
from typing import Self

from yarl import URL

from tollgate.git.command import GitFailed, environment, git
from tollgate.packs.declarations import parse_config

# These say how to reach a host and check its certificate. They show it nothing of the account's.
_IMPERSONAL = ("sslcainfo", "sslcapath", "sslverify", "proxy", "proxyauthmethod", "proxysslcainfo", "version")
_VARIABLES = ("cainfo", "capath", "cert", "key")
_HEADER = "tollgateheader"


class HttpSettings:
    """The settings that apply to one URL, by their names in lower case, without `http.`."""

    def __init__(self, url: URL, values: Mapping[str, str]) -> None:
        self._url = url
        self._values = values

    @classmethod
    async def read(cls, git_dir: Path, url: URL, *, trusted: bool) -> Self:
        """Git does the matching. It gives one value for each name, so each extra header is given its own."""
        headers = {}
        listing = await _config(git_dir, {}, "--get-regexp", r"^http\.(.*\.)?extraheader$")
        for number, entry in enumerate(os.fsdecode(listing).split("\0")[:-1]):
            key, _, value = entry.partition("\n")
            headers[f"{key.removesuffix('extraheader')}{_HEADER}{number:04}"] = value
        # A signed link must stay off the command line.
        matched = await _config(git_dir, headers, "--get-urlmatch", "http", f"{url.origin()}{url.raw_path}")
        # A name with no value means true.
        values = {key.removeprefix("http."): value for key, value in parse_config(matched).items()}
        values |= {"sslverify": "true"} if b"http.sslverify\0" in matched else {}
        values |= {
            f"ssl{name}": path for name in _VARIABLES if (path := os.getenv(f"GIT_SSL_{name.upper()}"))
        }
        values |= {"sslverify": "false"} if "GIT_SSL_NO_VERIFY" in os.environ else {}
        return cls(url, {name: value for name, value in values.items() if trusted or name in _IMPERSONAL})

    @property
    def for_git(self) -> dict[str, str]:
        """The settings for a git that has no home folder to look in."""
        return {f"http.{name}": self._path(name) or "" for name in self._values if name in _IMPERSONAL}

    @property
    def proxy(self) -> str | None:
        """Aiohttp's `trust_env` would find one, but also send the account's `.netrc` to any host."""
        if urllib.request.proxy_bypass(self._url.host or ""):
            return None
        usual = urllib.request.getproxies()
        proxy = self._values.get("proxy", usual.get(self._url.scheme) or usual.get("all"))
        return (proxy if "://" in proxy else f"http://{proxy}") if proxy else None

    @property
    def tls(self) -> ssl.SSLContext | bool:
        """True stands for the system's CAs."""
        files = [self._path(f"ssl{name}") for name in _VARIABLES]
        verify = self._values.get("sslverify", "true").lower() not in ("false", "no", "off", "0", "")
        if self._url.scheme != "https" or (verify and not any(files)):
            return True
        versions = tuple(Path(file).stat().st_mtime_ns for file in files if file)
        return _tls_context(*files, verify, versions)

    @property
    def headers(self) -> dict[str, str]:
        headers = {"User-Agent": agent} if (agent := self._values.get("useragent")) else {}
        extra: list[str] = []
        for name, header in sorted(self._values.items()):
            if name.startswith(_HEADER):
                # An empty one clears the list.
                extra = [*extra, header] if header else []
        for name, _, value in (header.partition(":") for header in extra):
            headers[name.strip().title()] = value.strip()
        return headers | ({"Cookie": cookies} if (cookies := self._cookies()) else {})

    def _cookies(self) -> str:
        """The file has a domain, whether it covers subdomains, a path, and last a name and a value."""
        lines: list[str] = []
        with contextlib.suppress(FileNotFoundError):
            lines = Path(file).read_text().splitlines() if (file := self._path("cookiefile")) else []
        rows = (line.removeprefix("#HttpOnly_").split("\t") for line in lines)
        host, cookies = f".{self._url.host}", []
        for domain, subdomains, path, secure, _, name, value in (row for row in rows if len(row) == 7):
            suffix = f".{domain.lstrip('.')}"
            on_host = host == suffix or (subdomains == "TRUE" and host.endswith(suffix))
            if (
                on_host
                and self._url.path.startswith(path)
                and (secure != "TRUE" or self._url.scheme == "https")
            ):
                cookies.append(f"{name}={value}")
        return "; ".join(cookies)

    def _path(self, name: str) -> str | None:
        return os.path.expanduser(path) if (path := self._values.get(name)) else None  # noqa: PTH111


async def _config(git_dir: Path, settings: Mapping[str, str], *arguments: str) -> bytes:
    try:
        return await git(git_dir, "config", "--null", *arguments, env=environment(settings, remote=True))
    except GitFailed as error:
        # Nothing matched.
        if error.exit_status == 1:
            return b""
        raise


@functools.lru_cache(maxsize=16)
def _tls_context(
    ca_file: str | None, ca_folder: str | None, cert: str | None, key: str | None, verify: bool, _: object
) -> ssl.SSLContext:
    """The system's CAs stay, since an LFS server often links to public storage."""
    context = ssl.create_default_context()
    if ca_file or ca_folder:
        context.load_verify_locations(ca_file, ca_folder)
    if cert:
        # Without a password, OpenSSL would ask the terminal for one.
        context.load_cert_chain(cert, key, password="")
    if not verify:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context
