"""Second builds are warm, and get nothing by name that an earlier job has put in a cache.

`large_tools.py` has the same for tools that the suite does not install.
"""

import asyncio
import functools
import http.server
import io
import json
import shutil
import socket
import sys
import tarfile
import threading
import zipfile

import pytest

from tests.pool.rig import until
from tests.worker.jobs import start
from tests.worker.test_sandbox import SECRET, home, output_of, write  # noqa: F401
from tollgate.local.ports import reserve_ports
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox import pruning
from tollgate.worker.sandbox.caches import CACHES, account_store
from tollgate.worker.sandbox.pruning import OwnServers

pytestmark = pytest.mark.usefixtures("home")
NPM_OPTIONS = "--no-audit --no-fund --no-update-notifier"


@pytest.fixture(autouse=True)
def usual_places(monkeypatch):
    monkeypatch.delenv("TOLLGATE_SHOW")
    for variable in {each.partition("/")[0] for cache in CACHES for each in cache.moved_by}:
        monkeypatch.delenv(variable, raising=False)


def needs(program):
    return pytest.mark.skipif(not shutil.which(program), reason=f"{program} is not installed")


@pytest.fixture
def registry(tmp_path):
    """It serves its folder, and notes each path that is asked for."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def end_headers(self):
            self.send_header("Cache-Control", "max-age=9999")
            super().end_headers()

        def log_message(self, *_):
            server.asked.append(self.path)

    (folder := tmp_path / "registry").mkdir()
    with http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(Handler, directory=folder)
    ) as server:
        server.asked, server.folder, server.url = [], folder, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def pack(file, files):
    with tarfile.open(file, "w:gz") as archive:
        for name, text in files.items():
            (entry := tarfile.TarInfo(name)).size = len(text)
            archive.addfile(entry, io.BytesIO(text.encode()))


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize(
    "place",
    [
        *(
            ".cache/go-build",
            "go/pkg/mod",
            ".cargo/registry",
            ".cargo/git",
            ".npm/_cacache",
            ".cache/pip/http",
        ),
        *(".cache/uv/archive-v0", ".gradle/caches", ".gradle/wrapper", ".cache/bazel", ".cache/ccache"),
        ".cache/sccache",
    ],
)
async def test_a_cache_lasts_until_another_workers_job(tmp_path, home, place, exists):  # noqa: F811
    if exists:
        write(home / place / "old", "old\n")
    await output_of(tmp_path / "a", f"mkdir -p ~/{place} && echo new > ~/{place}/new")
    assert await output_of(tmp_path / "b", f"cd ~/{place}; cat new old 2>&-; :") == "new\n" + "old\n" * exists


async def test_but_not_what_was_written_through_an_overlay_that_a_crash_left_behind(tmp_path, home):  # noqa: F811
    write(home / ".cache/pip/http/old", "old\n")
    await output_of(tmp_path, "cd ~/.cache/pip/http; : > old; : > new")
    [files] = account_store().glob("*/loan-*/pip-*/files")
    files.with_name("work").joinpath("work/incompat/volatile").mkdir(parents=True)
    assert await output_of(tmp_path, "cd ~/.cache/pip/http; ls; cat old") == "old\nold\n"


async def test_nor_what_bun_adds_since_it_keeps_a_tarball_under_its_path(tmp_path, home):  # noqa: F811
    write(home / ".bun/install/cache/old")
    await output_of(tmp_path, "touch ~/.bun/install/cache/new")
    assert await output_of(tmp_path, "ls ~/.bun/install/cache") == "old\n"


@pytest.mark.parametrize(
    ("variable", "rest"), [("GOCACHE", ""), ("XDG_CACHE_HOME", "go-build"), ("CARGO_HOME", "registry")]
)
async def test_so_does_one_that_the_workers_variable_has_moved(tmp_path, monkeypatch, variable, rest):
    (tmp_path / "moved" / rest).mkdir(parents=True)
    monkeypatch.setenv(variable, str(tmp_path / "moved"))
    await output_of(tmp_path, f"echo kept > ${variable}/{rest}/file")
    assert await output_of(tmp_path, f"cat ${variable}/{rest}/file") == "kept\n"


@pytest.mark.parametrize("sealed", [True, False])
async def test_a_job_finds_no_daemon_of_the_machines_gradle(tmp_path, home, sealed):  # noqa: F811
    write(home / ".gradle/daemon/9.0/registry.bin")
    assert await output_of(tmp_path, "cd ~/.gradle/daemon; ls; mkdir 9.0", sealed=sealed) == ""


async def test_cached_compilers_preprocess_each_file_unless_the_worker_says_otherwise(tmp_path, monkeypatch):
    command = "env | grep 'CCACHE_.*DIRECT' | sort"
    assert (await output_of(tmp_path, command)).split() == ["CCACHE_NODIRECT=1", "SCCACHE_DIRECT=false"]
    monkeypatch.setenv("CCACHE_DIRECT", "1")
    monkeypatch.setenv("SCCACHE_DIRECT", "true")
    assert (await output_of(tmp_path, command)).split() == ["CCACHE_DIRECT=1", "SCCACHE_DIRECT=true"]


@pytest.mark.parametrize("cache", [".gradle/caches", ".cache/sccache"])
async def test_two_jobs_never_have_at_once_a_cache_that_takes_one_server(tmp_path, monkeypatch, cache):
    monkeypatch.setenv("TOLLGATE_SHOW", str(write(tmp_path / "talk/file").parent))
    wait = f"echo; until [ -e {tmp_path}/talk/done ]; do sleep 0.02; done"
    jobs = [start(tmp_path / name, f"flock -n ~/{cache}/lock sh -c '{wait}'") for name in "ab"]
    await until(lambda: all(output or job.done() for job, output in jobs))
    (tmp_path / "talk/done").touch()
    assert await asyncio.gather(*(job for job, _ in jobs)) == [JobResult(True)] * 2


@pytest.mark.parametrize("sealed", [True, False])
async def test_mavens_downloads_last_and_what_a_job_has_installed_does_not(tmp_path, home, sealed):  # noqa: F811
    write(home / ".m2/repository/own/1/own-1.jar", "the operator's")
    pom = "<repository><id>%s</id><url>%s</url></repository>" * 2
    write(tmp_path / "worker/checkout/app/pom.xml", pom % ("in-tree", "file:lib", "central", "https://a/"))
    command = """cd ~/.m2/repository; set -e
        add() { mkdir -p $1; echo job > $1/a.jar; echo "a.jar>$2=" > $1/_remote.repositories; }
        add copied/1 in-tree; add release/1 central; add installed/1 ''; add deployed/1-SNAPSHOT central
        touch installed/maven-metadata-local.xml release/maven-metadata-central.xml release/1/b.jar
        rm own/1/own-1.jar"""
    await output_of(tmp_path, command, sealed=sealed)
    seen = await output_of(tmp_path, "cd ~/.m2/repository; find * -type f | sort", sealed=sealed)
    assert seen.split() == [
        *("own/1/own-1.jar", "release/1/_remote.repositories", "release/1/a.jar"),
        "release/maven-metadata-central.xml",
    ]
    assert [path.name for path in (home / ".m2/repository").iterdir()] == ["own"]


@pytest.mark.parametrize(("repository", "lasts"), [("in-tree", False), ("central", True)])
def test_so_too_where_maven_adds_a_hash_of_the_address_to_a_repositorys_id(tmp_path, repository, lasts):
    write(tmp_path / "checkout/pom.xml", "<repository><id>in-tree</id><url>file:lib</url></repository>")
    jar = write(tmp_path / "cache/a/1/a.jar")
    write(jar.with_name("_remote.repositories"), f"a.jar>{repository}-{'8f' * 20}=\n")
    pruning.maven(tmp_path / "cache", tmp_path / "checkout")
    assert jar.exists() == lasts


@pytest.mark.parametrize(
    ("prune", "link"),
    [(pruning.uv, "sdists-v9"), (pruning.pip, "wheels"), (pruning.maven, "org"), (pruning.npm, "_npx")],
)
def test_weeding_follows_no_link_that_a_job_has_left(tmp_path, prune, link):
    precious = write(tmp_path / "elsewhere/path/file")
    (tmp_path / "cache").mkdir()
    (tmp_path / "cache" / link).symlink_to(tmp_path / "elsewhere")
    prune(tmp_path / "cache", tmp_path / "checkout")
    assert precious.exists()


@needs("go")
async def test_a_second_build_of_go_compiles_no_library_again(tmp_path):
    source = 'package main; import "strconv"; func main() { println(strconv.Itoa(1)) }'
    command = f"echo 'module m' > go.mod; echo '{source}' > main.go; go build -v"
    assert "strconv" in await output_of(tmp_path / "a", command)
    assert "strconv" not in await output_of(tmp_path / "b", command)


@needs("npm")
async def test_a_second_build_of_npm_downloads_nothing(tmp_path, registry):
    pack(registry.folder / "a.tgz", {"package/package.json": json.dumps({"name": "a", "version": "1.0.0"})})
    command = f"npm install --no-audit --no-fund --no-update-notifier --prefer-offline {registry.url}/a.tgz"
    for worker in "ab":
        await output_of(tmp_path / worker, f"echo {{}} > package.json; {command} && test -d node_modules/a")
    assert registry.asked == ["/a.tgz"]


@needs("npm")
async def test_npm_reads_the_trees_own_tarball_though_the_lock_names_an_earlier_one(tmp_path):
    checkout = write(tmp_path / "worker/checkout/package.json", "{}").parent
    own = {"package/package.json": json.dumps({"name": "own", "version": "1.0.0"})}
    pack(checkout / "own.tgz", own)
    await output_of(tmp_path, f"npm install {NPM_OPTIONS} ./own.tgz")
    pack(checkout / "own.tgz", own | {"package/index.js": "broken"})
    assert "EINTEGRITY" in await output_of(tmp_path, f"npm ci {NPM_OPTIONS} 2>&1; :")


@needs("npm")
async def test_and_downloads_again_what_had_the_same_content_as_that_tarball(tmp_path, registry):
    pack(registry.folder / "a.tgz", {"package/package.json": json.dumps({"name": "a", "version": "1.0.0"})})
    shutil.copy(registry.folder / "a.tgz", write(tmp_path / "worker/checkout/package.json", "{}").parent)
    install = f"npm install {NPM_OPTIONS} --prefer-offline"
    await output_of(tmp_path, f"{install} ./a.tgz && {install} {registry.url}/a.tgz")
    await output_of(tmp_path, f"npm ci {NPM_OPTIONS} --prefer-offline && test -d node_modules/a")


# It makes a wheel of value.py, and needs nothing from an index.
_BACKEND = """
import zipfile
def build_wheel(folder, *_, **__):
    with zipfile.ZipFile(f"{folder}/own-1-py3-none-any.whl", "w") as wheel:
        wheel.write("value.py")
        wheel.writestr("own-1.dist-info/METADATA", "Metadata-Version: 2.1\\nName: own\\nVersion: 1\\n")
        wheel.writestr("own-1.dist-info/WHEEL", "Wheel-Version: 1.0\\nRoot-Is-Purelib: true\\n")
        wheel.writestr("own-1.dist-info/RECORD", "")
    return "own-1-py3-none-any.whl"
"""
_PROJECT = {
    "pyproject.toml": '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n',
    "backend.py": _BACKEND,
}
INSTALLERS = [
    pytest.param(f"{sys.executable} -m pip install -q --no-index --trusted-host 127.0.0.1", id="pip"),
    pytest.param(f"uv pip install -q --no-index --python {sys.executable}", id="uv", marks=needs("uv")),
]


@pytest.mark.parametrize("install", INSTALLERS)
async def test_a_second_build_of_python_downloads_nothing(tmp_path, registry, install):
    with zipfile.ZipFile(registry.folder / (name := "a-1-py3-none-any.whl"), "w") as wheel:
        wheel.writestr("a-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: a\nVersion: 1\n")
        wheel.writestr("a-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n")
        wheel.writestr("a-1.dist-info/RECORD", "")
    await output_of(tmp_path / "a", f"{install} --target out {registry.url}/{name}")
    registry.asked.clear()
    await output_of(tmp_path / "b", f"{install} --target out {registry.url}/{name}")
    assert registry.asked == []


@pytest.mark.parametrize("install", INSTALLERS)
async def test_and_installs_its_own_tree_and_not_the_wheel_of_the_last(tmp_path, install):
    checkout = tmp_path / "worker/checkout"
    for name, text in _PROJECT.items():
        write(checkout / "own" / name, text)
    write(checkout / "needs.txt", "own @ file://${PWD}/own" + ".tar.gz" * ("-m pip" in install))
    for value in ("first", "second"):
        write(checkout / "own/value.py", f"# {value}\n")
        command = f"tar czf own-1.tar.gz own; sed -i s/own.tar/own-1.tar/ needs.txt; {install} -r needs.txt"
        assert value in await output_of(tmp_path, f"{command} --target /tmp/out && cat /tmp/out/value.py")


# It serves the checkout's folder `registry` from inside the job, until that ends.
_SERVER = """
import functools, http.server, os, sys
class Handler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("Cache-Control", "max-age=9999")
        super().end_headers()
    def log_message(self, *_):
        pass
handler = functools.partial(Handler, directory=os.path.abspath("registry"))
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), handler)
if not os.fork():
    server.serve_forever()
"""


async def check_that_each_job_gets_what_it_has_published(tmp_path, publish):
    """`publish` takes the registry's folder, its address and a value. Its command must print that."""
    port = reserve_ports(1)
    for value in ("first", "second"):
        server = write(tmp_path / value / "worker/checkout/server.py", _SERVER)
        (folder := server.with_name("registry")).mkdir()
        command = publish(folder, f"http://localhost:{port}", value)
        assert value in await output_of(tmp_path / value, f"{sys.executable} server.py {port} && {command}")


def wheel_for(installer, option):
    def publish(folder, url, value):
        (folder / "own").mkdir()
        with zipfile.ZipFile(folder / (path := "own/own-1-py3-none-any.whl"), "w") as wheel:
            wheel.writestr("own.py", f"# {value}")
            wheel.writestr("own-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: own\nVersion: 1\n")
            wheel.writestr("own-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n")
            wheel.writestr("own-1.dist-info/RECORD", "")
        return f"{installer} --target out {option.format(url=url, path=path)} && cat out/own.py"

    return publish


@needs("uv")
@pytest.mark.parametrize("option", ["--no-index --find-links dist/own", "--index-url file://$PWD/dist"])
async def test_uv_installs_the_wheel_that_this_job_has_in_a_folder(tmp_path, option):
    link = '<a href="own-1-py3-none-any.whl">own-1-py3-none-any.whl</a>'
    for value in ("first", "second"):
        shutil.rmtree(checkout := tmp_path / "worker/checkout", ignore_errors=True)
        (folder := checkout / "dist").mkdir(parents=True)
        command = wheel_for(UV, f"{option} own")(folder, "", value)
        write(folder / "own/index.html", link)
        assert value in await output_of(tmp_path, command)


def package_for_npm(folder, url, value):
    own = {"name": "own", "version": "1.0.0"}
    pack(folder / "own.tgz", {"package/package.json": json.dumps(own), "package/value": value})
    versions = {"1.0.0": own | {"dist": {"tarball": f"{url}/own.tgz"}}}
    write(folder / "own", json.dumps({"name": "own", "dist-tags": {"latest": "1.0.0"}, "versions": versions}))
    install = f"npm install --no-audit --no-fund --no-update-notifier --registry {url} own"
    return f"echo {{}} > package.json; {install} && cat node_modules/own/value"


UV = f"uv pip install -q --python {sys.executable}"
NO_RECORD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its cache does not say whence")


@pytest.mark.parametrize(
    "publish",
    [
        pytest.param(wheel_for(UV, "--index-url {url} own"), id="uv", marks=needs("uv")),
        pytest.param(wheel_for(UV, "{url}/{path}"), id="uv, by address", marks=needs("uv")),
        pytest.param(wheel_for(UV, "--no-index -f {url}/own/ own"), id="uv, by links", marks=needs("uv")),
        pytest.param(package_for_npm, id="npm", marks=needs("npm")),
        pytest.param(
            wheel_for(f"{sys.executable} -m pip install -q --trusted-host localhost", "{url}/{path}"),
            id="pip",
            marks=NO_RECORD,
        ),
    ],
)
async def test_a_version_that_a_job_has_served_to_itself_reaches_no_later_job(tmp_path, publish):
    await check_that_each_job_gets_what_it_has_published(tmp_path, publish)


@pytest.mark.parametrize(
    ("prune", "record", "download"),
    [
        (pruning.cargo, "index/localhost-1/config.json", "src/localhost-1/own-1/lib.rs"),
        (pruning.gradle, "modules-2/metadata-2/resource-at-url.bin", "modules-2/metadata-2/descriptors/own"),
        (pruning.maven, "../checkout/.mvn/settings.xml", "own/1/own.jar"),
    ],
    ids=["cargo", "gradle", "maven"],
)
@pytest.mark.parametrize("server", ["the machine's", "a job's"])
def test_nor_from_the_caches_of_larger_tools(tmp_path, registry, prune, record, download, server):
    url = registry.url if server == "the machine's" else f"http://localhost:{reserve_ports(1)}"
    file = write((cache := tmp_path / "cache") / download)
    write(file.with_name("_remote.repositories"), "own.jar>mine=")
    write(cache / record, f"<mirror><id>mine</id><url>{url}/a</url></mirror>")
    prune(cache, tmp_path / "checkout")
    assert file.exists() == (server == "the machine's")


@pytest.mark.parametrize(
    ("url", "is_own"),
    [
        *((each, True) for each in ("http://me:a@127.0.0.2:1/", "https://[::1]:1", "http://a.localhost:1/")),
        *((each, True) for each in ("http://0.0.0.0:1", f"http://{socket.gethostname()}:1/")),
        *((each, False) for each in ("http://localhost.example:1/", "https://a.example/localhost:1")),
    ],
)
def test_a_jobs_server_is_known_by_any_of_the_machines_names(url, is_own):
    assert OwnServers().are_named_in(b"\0\xff" + url.encode() + b"\0") == is_own


@needs("go")
@NO_RECORD
async def test_nor_does_a_module_that_it_has_published_for_go(tmp_path):
    command = "GOFLAGS=-mod=mod GOSUMDB=off GOPROXY=file://$PWD/proxy go run example.test/own@v1.0.0"
    for value in ("first", "second"):
        versions = write(tmp_path / value / "worker/checkout/proxy/example.test/own/@v/list", "v1.0.0").parent
        write(versions / "v1.0.0.info", '{"Version": "v1.0.0"}')
        write(versions / "v1.0.0.mod", module := "module example.test/own")
        with zipfile.ZipFile(versions / "v1.0.0.zip", "w") as archive:
            archive.writestr("example.test/own@v1.0.0/go.mod", module)
            archive.writestr(
                "example.test/own@v1.0.0/a.go", f'package main; func main() {{ print("{value}") }}'
            )
        assert value in await output_of(tmp_path / value, command)


UNSEEN_HEADER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Go's key leaves it out")


@needs("go")
@needs("gcc")
@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    "remedy", [pytest.param("", marks=UNSEEN_HEADER), "CGO_CPPFLAGS=-DTREE={tree}"], ids=["plain", "remedy"]
)
async def test_go_compiles_again_after_an_edit_of_a_c_header_in_another_folder(tmp_path, remedy):
    checkout = write(tmp_path / "worker/checkout/go.mod", "module m").parent
    write(checkout / "a.go", 'package main\n// #include "c/a.h"\nimport "C"\nfunc main() { print(C.A) }')
    for value in ("first", "second"):
        write(checkout / "c/a.h", f'#define A "{value}"')
        command = f"{remedy.format(tree=value)} CGO_ENABLED=1 CC=gcc go run ."
        assert value in await output_of(tmp_path, command)
