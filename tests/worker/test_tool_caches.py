"""A job reads the account's caches, and gets nothing that an earlier job has put in one that is not listed.

`large_tools.py` has the same for tools that the suite does not install.
"""

import asyncio
import functools
import http.server
import io
import json
import os
import shutil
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
from tollgate.worker.sandbox.isolation import Isolation

pytestmark = pytest.mark.usefixtures("home")
NPM_OPTIONS = "--no-audit --no-fund --no-update-notifier"


@pytest.fixture(autouse=True)
def usual_places(monkeypatch):
    monkeypatch.delenv("TOLLGATE_SHOW")
    for variable in [name for name in os.environ if "CACHE" in name.upper()]:
        monkeypatch.delenv(variable)
    for variable in ("GOPATH", "CARGO_HOME", "GRADLE_USER_HOME", "PNPM_HOME"):
        monkeypatch.delenv(variable, raising=False)


@pytest.fixture(params=["by hand", "in a listed cache"])
def warm(request, tmp_path, home):  # noqa: F811
    """It runs a command so that the caches keep what it adds, and returns how later jobs are isolated."""

    async def run(command, cache):
        (home / cache).mkdir(parents=True)
        listed = Isolation(show=(home / cache,))
        first, later = (Isolation(enabled=False), Isolation()) if request.param == "by hand" else [listed] * 2
        await output_of(tmp_path / "first", command, isolation=first)
        return later

    return run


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


PLACES = (
    *(".cache/go-build", "go/pkg/mod", ".cargo/registry", ".cargo/git", ".npm/_cacache", ".cache/pip/http"),
    *(
        ".cache/uv/archive-v0",
        ".gradle/caches",
        ".gradle/wrapper",
        ".cache/bazel",
        ".cache/ccache",
        ".ccache",
    ),
    *(".cache/sccache", ".m2/repository", ".m2/wrapper", ".bun/install/cache", ".yarn/berry/cache"),
    *(".local/share/pnpm/store", ".ccache", ".cache/any"),
)


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("sealed", [True, False])
async def test_nothing_that_a_job_does_to_a_cache_reaches_the_next(tmp_path, home, exists, sealed):  # noqa: F811
    for place in PLACES * exists:
        write(home / place / "old", "old\n")
    each = f"for place in {' '.join(PLACES)}; do mkdir -p ~/$place; cd ~/$place; %s; done"
    await output_of(tmp_path, each % "echo new | tee new old; ln -s loop loop", sealed=sealed)
    seen = await output_of(tmp_path, each % "ls -I testexpire.txt; cat old 2>&- || :", sealed=sealed)
    assert seen == "old\nold\n" * len(PLACES) * exists


@pytest.mark.parametrize("variable", ["GOCACHE", "XDG_CACHE_HOME", "CARGO_HOME", "npm_config_cache"])
@pytest.mark.parametrize("sealed", [True, False])
async def test_nor_to_one_that_the_workers_variable_has_moved(tmp_path, monkeypatch, variable, sealed):
    file = write(tmp_path / "moved/file", "old\n")
    monkeypatch.setenv(variable, str(file.parent))
    for _ in range(2):
        command = f"cat ${variable}/file; echo new > ${variable}/file"
        assert await output_of(tmp_path, command, sealed=sealed) == "old\n"


@pytest.mark.parametrize("sealed", [True, False])
async def test_a_job_writes_a_cache_that_lies_behind_two_links(tmp_path, home, sealed):  # noqa: F811
    write(tmp_path / "disk/cache/old")
    (tmp_path / "scratch").symlink_to(tmp_path / "disk")
    (home / ".cache").symlink_to(tmp_path / "scratch/cache")
    for _ in range(2):
        await output_of(tmp_path, "test -e ~/.cache/old && mkdir ~/.cache/new", sealed=sealed)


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
    jobs = [
        start(tmp_path / name, f"mkdir -p ~/{cache}; flock -n ~/{cache}/lock sh -c '{wait}'") for name in "ab"
    ]
    await until(lambda: all(output or job.done() for job, output in jobs))
    (tmp_path / "talk/done").touch()
    assert await asyncio.gather(*(job for job, _ in jobs)) == [JobResult(True)] * 2


@needs("go")
async def test_a_warmed_build_of_go_compiles_no_library_again(tmp_path, warm):
    source = 'package main; import "strconv"; func main() { println(strconv.Itoa(1)) }'
    command = f"echo 'module m' > go.mod; echo '{source}' > main.go; go build -v"
    isolation = await warm(f"{command} 2>&1 | grep strconv", ".cache/go-build")
    assert "strconv" not in await output_of(tmp_path, command, isolation=isolation)


@needs("npm")
async def test_a_warmed_build_of_npm_downloads_nothing(tmp_path, registry, warm):
    pack(registry.folder / "a.tgz", {"package/package.json": json.dumps({"name": "a", "version": "1.0.0"})})
    install = f"npm install {NPM_OPTIONS} --prefer-offline {registry.url}/a.tgz"
    command = f"echo {{}} > package.json; {install} && test -d node_modules/a"
    await output_of(tmp_path, command, isolation=await warm(command, ".npm"))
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
async def test_a_warmed_build_of_python_downloads_nothing(tmp_path, registry, install, warm):
    with zipfile.ZipFile(registry.folder / (name := "a-1-py3-none-any.whl"), "w") as wheel:
        wheel.writestr("a-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: a\nVersion: 1\n")
        wheel.writestr("a-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n")
        wheel.writestr("a-1.dist-info/RECORD", "")
    isolation = await warm(command := f"{install} --target out {registry.url}/{name}", ".cache")
    registry.asked.clear()
    await output_of(tmp_path, command, isolation=isolation)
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
        ),
    ],
)
async def test_a_version_that_a_job_has_served_to_itself_reaches_no_later_job(tmp_path, publish):
    await check_that_each_job_gets_what_it_has_published(tmp_path, publish)


@needs("go")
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


@needs("go")
@needs("gcc")
@pytest.mark.timeout(600)
async def test_go_compiles_again_after_an_edit_of_a_c_header_in_another_folder(tmp_path):
    checkout = write(tmp_path / "worker/checkout/go.mod", "module m").parent
    write(checkout / "a.go", 'package main\n// #include "c/a.h"\nimport "C"\nfunc main() { print(C.A) }')
    for value in ("first", "second"):
        write(checkout / "c/a.h", f'#define A "{value}"')
        assert value in await output_of(tmp_path, "CGO_ENABLED=1 CC=gcc go run .")
