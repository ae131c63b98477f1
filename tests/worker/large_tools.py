"""Jobs under real tools that are too large for the suite, such as Gradle and Bazel. See tests/README.md."""

import asyncio
import hashlib
import json

import pytest

from tests.recipes import SWITCH, Sample, block, check_on_a_gate, check_on_a_worker, in_shard
from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_named_tests import ask
from tests.worker.test_quarantine import check_recipe, run
from tests.worker.test_result_caches import assert_only_main_sees_an_outage
from tests.worker.test_sandbox import home, output_of, write  # noqa: F401
from tests.worker.test_tool_caches import check_that_each_job_gets_what_it_has_published, pack, registry  # noqa: F401
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation

pytestmark = pytest.mark.timeout(600)
GRADLE = {
    "settings.gradle": "include 'a', 'b'",
    "build.gradle": """subprojects {
        apply plugin: 'java'
        dependencies { testImplementation files(System.getenv('JUNIT_JARS').split(':')) }
    }""",
    "a/src/test/java/ex/SumTest.java": """package ex; import org.junit.*; public class SumTest {
        @Test public void adds() {}
        @Ignore @Test public void skipped() {}
    }""",
    "b/src/test/java/BadTest.java": """public class BadTest {
        @org.junit.Test public void no() { assert false; }
    }""",
}
BAZEL = {
    "WORKSPACE": "",
    # With these, Bazel 7 downloads nothing, and conda's build of it finds its libraries.
    ".bazelrc": "common --noenable_bzlmod\n"
    "build --host_platform=//host --spawn_strategy=local --action_env=LD_LIBRARY_PATH\n",
    "host/BUILD": 'platform(name = "host")',
    "rule.bzl": """
def _script(ctx):
    ctx.actions.write(ctx.outputs.executable, "#!/bin/sh\\n" + ctx.attr.does, is_executable = True)
script_test = rule(_script, test = True, attrs = {"does": attr.string()})
""",
    "BUILD": """load(":rule.bzl", "script_test")
script_test(name = "good", does = "true")
script_test(name = "bad", does = "false")
""",
}


async def check(folder, command, files, tool, bad, good, *absent):
    verdict, output = await ask(folder, command, good, *absent, files=files, test_output=tool)
    assert verdict == JobResult(True, None, (good,)), output
    verdict, output = await ask(folder, command, bad, kind="scout", test_output=tool)
    assert verdict == JobResult(False, bad), output
    # A whole run must not replay a short one's pass.
    await ask(folder, f"rm -f .git/tollgate-run-all-tests; {command}", good, kind="scout", test_output=tool)
    whole = shell_runner(folder, f"rm -f .git/tollgate-*; {command}", test_output=tool)
    verdict, output = await run_to_the_end(whole)
    assert verdict == JobResult(False, bad), output


@pytest.mark.parametrize("options", ["", "--configuration-cache --build-cache"])
async def test_gradle_runs_only_the_classes_of_those_tests(tmp_path, monkeypatch, options):
    (folder := tmp_path / "gradle").mkdir()
    monkeypatch.setenv("GRADLE_USER_HOME", str(folder))
    tests = ("BadTest > no", "SumTest > adds", "SumTest > skipped", "SumTest > isNew")
    await check(tmp_path, f"gradle --offline {options} test", GRADLE, "gradle", *tests)


async def test_bazel_runs_only_those_targets(tmp_path):
    command = "bazel --batch --output_user_root=$OUTSIDE/bazel test --spawn_strategy=local //..."
    await check(tmp_path, command, BAZEL, "bazel", "//:bad", "//:good", "//:new")


@pytest.mark.parametrize("options", ["", "--configuration-cache --build-cache"])
async def test_the_quarantine_recipe_for_gradle(tmp_path, monkeypatch, options):
    (folder := tmp_path / "gradle").mkdir()
    monkeypatch.setenv("GRADLE_USER_HOME", str(folder))
    files = GRADLE | {"tollgate.gradle": block("Gradle", "groovy")}
    command = in_shard("Gradle").replace("gradle -I", f"gradle --offline {options} -I")
    await check_recipe(tmp_path, command, files, "gradle", "BadTest > no", "SumTest > adds", "Gone > too")


async def test_it_excuses_a_test_of_a_nested_class(tmp_path):
    tests = "@Test void other() {} @Nested class Small { @Test void adds() { assert false; } }"
    files = {
        "tollgate.gradle": block("Gradle", "groovy"),
        "settings.gradle": "",
        "build.gradle": """apply plugin: 'java'; test { useJUnitPlatform() }
            dependencies { testImplementation files(System.getenv('JUNIT_5_JARS').split(':')) }""",
        "src/test/java/ex/SumTest.java": "package ex; import org.junit.jupiter.api.*;"
        f" class SumTest {{ {tests} }}",
    }
    command = in_shard("Gradle").replace("gradle -I", "gradle --offline -I")
    verdict, output, _ = await run(tmp_path, command, files, "SumTest > gone()", test_output="gradle")
    assert (verdict.passed, verdict.test) == (False, "SumTest > adds()"), output
    verdict, output, _ = await run(tmp_path, command, files, verdict.test, test_output="gradle")
    assert (verdict.passed, verdict.quarantined_failures) == (True, (0,)), output


async def test_bazels_passes_if_the_job_filters_out_the_quarantined_target(tmp_path):
    command = in_shard("Bazel").replace("bazel ", "bazel --batch --output_user_root=$OUTSIDE/bazel ")
    files = BAZEL | {
        "BUILD": BAZEL["BUILD"].replace('"false"', '"false", tags = ["slow"]'),
        ".bazelrc": BAZEL[".bazelrc"] + "test --test_tag_filters=-slow",
    }
    verdict, output, _ = await run(tmp_path, command, files, "//:bad", test_output="bazel")
    assert verdict.passed, output


async def test_the_quarantine_recipe_for_bazel(tmp_path):
    bazel = "bazel --batch --output_user_root=$OUTSIDE/bazel "
    command = (
        in_shard("Bazel").replace("bazel ", bazel).replace(" test -k", " test --spawn_strategy=local -k")
    )
    files = BAZEL | {"BUILD": BAZEL["BUILD"] + 'script_test(name = "third", does = "true")'}
    await check_recipe(tmp_path, command, files, "bazel", "//:bad", "//:good", "//:gone")


SAMPLES = [
    Sample(
        "Cargo",
        "cargo",
        "part%::adds",
        (
            "src/part%.rs",
            f"""#[test] fn adds() {{
                assert!(!std::fs::read_to_string("{SWITCH}").unwrap().contains("%"))
            }}""",
        ),
        {
            "Cargo.toml": '[package]\nname = "sum"\nversion = "1.0.0"\n',
            "src/lib.rs": "//! ```\n//! assert!(true);\n//! ```\nmod part0; mod part1; mod part2; mod part3;",
        },
    ),
    Sample(
        "Gradle",
        "gradle",
        "Part%Test > adds",
        (
            "a/src/test/java/ex/Part%Test.java",
            f"""package ex; import java.nio.file.*; public class Part%Test {{
                @org.junit.Test public void adds() throws Exception {{
                    assert !Files.readString(Path.of("../{SWITCH}")).contains("%");
                }}
            }}""",
        ),
        {name: GRADLE[name] for name in ("settings.gradle", "build.gradle")}
        | {"tollgate.gradle": block("Gradle", "groovy"), "b/src/test/java/Helper.java": "class Helper {}"},
    ),
    Sample(
        "Bazel",
        "bazel",
        "//part%:adds%",
        (
            "part%/BUILD",
            'load("//:rule.bzl", "script_test")\nload("//switch:off.bzl", "OFF")\n'
            'script_test(name = "adds%", does = "false" if "%" in OFF else "true")',
        ),
        BAZEL | {"BUILD": "", "switch/BUILD": ""},
    ),
]


@pytest.mark.parametrize("sample", SAMPLES, ids=lambda each: each.tool)
async def test_the_shards_of_a_recipe_share_the_tests_and_report_on_the_quarantined_ones(tmp_path, sample):
    await check_on_a_worker(tmp_path, sample)


@pytest.mark.parametrize("sample", SAMPLES, ids=lambda each: each.tool)
def test_a_recipe_lands_a_good_change_and_names_the_test_of_a_broken_one(tmp_path, sample):
    check_on_a_gate(tmp_path, sample)


CACHED_TASK = """tasks.register('t') {
    outputs.dir('build')
    outputs.cacheIf { true }
    doLast { assert !new File(System.getenv('OUTSIDE'), 'down').exists() : 'the service is down' }
}"""


async def test_gradle_replays_nothing_on_main_from_a_home_of_the_jobs_own(tmp_path):
    (checkout := tmp_path / "worker/checkout").mkdir(parents=True)
    (checkout / "build.gradle").write_text(CACHED_TASK)
    (checkout / "gradle.properties").write_text("org.gradle.caching=true")
    (tmp_path / "outside.sh").write_text("export GRADLE_USER_HOME=$OUTSIDE/gradle")
    command = ". $OUTSIDE/outside.sh; gradle --$(test $TOLLGATE_KIND = main && echo no-)build-cache"
    await assert_only_main_sees_an_outage(tmp_path, f"rm -rf build; {command} --no-daemon t", Isolation())


def project(folder, files):
    for name, text in files.items():
        write(folder / "worker/checkout" / name, text)
    return folder


def pom(name, rest=""):
    return f"""<project><modelVersion>4.0.0</modelVersion><groupId>warm.example</groupId>
        <artifactId>{name}</artifactId><version>1</version><packaging>pom</packaging>{rest}</project>"""


def cache(folder, *, is_listed):
    """Returns how to run the first job, which fills it, and how to run later ones."""
    folder.mkdir(parents=True, exist_ok=True)
    return [Isolation(show=(folder,))] * 2 if is_listed else [Isolation(enabled=False), Isolation()]


EITHER_WAY = pytest.mark.parametrize("is_listed", [False, True], ids=["warmed", "listed"])


@EITHER_WAY
async def test_a_second_build_of_maven_downloads_nothing(tmp_path, home, registry, is_listed):  # noqa: F811
    write(registry.folder / "warm/example/parent/1/parent-1.pom", pom("parent"))
    needs = f"""<parent><groupId>warm.example</groupId><artifactId>parent</artifactId><version>1</version>
        </parent><repositories><repository><id>own</id><url>{registry.url}</url></repository></repositories>"""
    command = "mvn -B -Dmaven.repo.local=$HOME/.m2/repository validate"
    for worker, isolation in zip("ab", cache(home / ".m2", is_listed=is_listed), strict=True):
        registry.asked.clear()
        folder = project(tmp_path / worker, {"pom.xml": pom("child", needs)})
        await output_of(folder, command, isolation=isolation)
        assert bool(registry.asked) == (worker == "a")


async def test_so_does_one_of_gradle_even_beside_another(tmp_path, registry):  # noqa: F811
    write(registry.folder / "warm/example/lib/1/lib-1.pom", pom("lib"))
    script = f"""repositories {{ maven {{ url = '{registry.url}'; allowInsecureProtocol = true }} }}
        configurations {{ all_ }}
        dependencies {{ all_ 'warm.example:lib:1' }}
        tasks.register('t') {{ def files = configurations.all_; doLast {{ println files.files }} }}"""
    folders = [project(tmp_path / worker, {"build.gradle": script}) for worker in "abc"]
    command = "gradle --no-daemon -g ~/.gradle t"
    await output_of(folders[0], command, isolation=Isolation(enabled=False))
    assert registry.asked
    registry.asked.clear()
    await asyncio.gather(*(output_of(folder, command) for folder in folders[1:]))
    assert registry.asked == []


@EITHER_WAY
async def test_and_one_of_cargo(tmp_path, home, registry, monkeypatch, is_listed):  # noqa: F811
    monkeypatch.delenv("CARGO_HOME", raising=False)
    crate = write(registry.folder / "crates/lib1/1.0.0/download")
    manifest = '[package]\nname = "{}"\nversion = "1.0.0"\n'
    pack(crate, {"lib1-1.0.0/Cargo.toml": manifest.format("lib1"), "lib1-1.0.0/src/lib.rs": ""})
    entry = {"name": "lib1", "vers": "1.0.0", "deps": [], "features": {}}
    entry["cksum"] = hashlib.sha256(crate.read_bytes()).hexdigest()
    write(registry.folder / "li/b1/lib1", json.dumps(entry))
    write(registry.folder / "config.json", json.dumps({"dl": f"{registry.url}/crates"}))
    files = {
        "Cargo.toml": manifest.format("own") + '[dependencies]\nlib1 = { version = "1", registry = "own" }',
        ".cargo/config.toml": f'[registries.own]\nindex = "sparse+{registry.url}/"',
        "src/lib.rs": "",
    }
    first, later = cache(home / ".cargo", is_listed=is_listed)
    await output_of(project(tmp_path / "a", files), "cargo build", isolation=first)
    await output_of(project(tmp_path / "b", files), "cargo build --offline", isolation=later)


def crate_for_cargo(folder, url, value):
    manifest = '[package]\nname = "{}"\nversion = "1.0.0"\n'
    library = {
        "own-1.0.0/Cargo.toml": manifest.format("own"),
        "own-1.0.0/src/lib.rs": f'pub const V: &str = "{value}";',
    }
    pack(crate := write(folder / "own/1.0.0/download"), library)
    entry = {"name": "own", "vers": "1.0.0", "deps": [], "features": {}}
    write(folder / "3/o/own", json.dumps(entry | {"cksum": hashlib.sha256(crate.read_bytes()).hexdigest()}))
    write(folder / "config.json", json.dumps({"dl": url}))
    needs = '[dependencies]\nown = { version = "1", registry = "own" }'
    write(folder.parent / "Cargo.toml", manifest.format("user") + needs)
    write(folder.parent / "src/main.rs", 'fn main() { print!("{}", own::V) }')
    return f"CARGO_REGISTRIES_OWN_INDEX=sparse+{url}/ cargo run -q"


def parent_for_maven(folder, url, value):
    write(
        folder / "warm/example/parent/1/parent-1.pom",
        pom("parent", f"<properties><v>{value}</v></properties>"),
    )
    needs = f"""<name>${{v}}</name><parent><groupId>warm.example</groupId><artifactId>parent</artifactId>
        <version>1</version></parent>
        <repositories><repository><id>own</id><url>{url}</url></repository></repositories>"""
    write(folder.parent / "pom.xml", pom("child", needs))
    return "mvn -B validate"


def library_for_gradle(folder, url, value):
    write(folder / "warm/example/lib/1/lib-1.pom", pom("lib").replace(">pom<", ">jar<"))
    write(folder / "warm/example/lib/1/lib-1.jar", value)
    script = f"""repositories {{ maven {{ url = '{url}'; allowInsecureProtocol = true }} }}
        configurations {{ all_ }}
        dependencies {{ all_ 'warm.example:lib:1' }}
        println configurations.all_.singleFile.text"""
    write(folder.parent / "build.gradle", script)
    return "gradle --no-daemon -q help"


@pytest.mark.parametrize("publish", [crate_for_cargo, parent_for_maven, library_for_gradle])
async def test_what_a_job_has_served_to_itself_reaches_no_later_job(tmp_path, monkeypatch, publish):
    monkeypatch.delenv("CARGO_HOME", raising=False)
    await check_that_each_job_gets_what_it_has_published(tmp_path, publish)


async def test_gradle_runs_an_init_script_without_its_logins(tmp_path, home):  # noqa: F811
    login = "credentials { username = 'me'; password = 'made-up' }"
    write(
        home / ".gradle/init.d/a.gradle",
        f"allprojects {{ repositories {{ maven {{ url = 'https://a'; {login} }} }} }}",
    )
    script = 'def login = repositories[0].credentials; println "<$login.username:$login.password>"'
    command = "GRADLE_USER_HOME=~/.gradle gradle --no-daemon -q help"
    assert "<me:>" in await output_of(project(tmp_path, {"build.gradle": script}), command)


async def test_a_second_build_of_bazel_runs_no_action_again(tmp_path, home):  # noqa: F811
    rule = 'genrule(name = "a", outs = ["a.txt"], cmd = "echo the action ran; touch $@")'
    folder = project(tmp_path, {"WORKSPACE": "", "BUILD": rule, "p/BUILD": 'platform(name = "p")'})
    # That is the usual place, which conda's wrapper would move.
    command = "bazel --batch --output_user_root=$HOME/.cache/bazel/_bazel_$(id -un)"
    command += " build --action_env=LD_LIBRARY_PATH --noenable_bzlmod --host_platform=//p"
    command += " --spawn_strategy=local //:a"
    for has_run, isolation in zip([True, False], cache(home / ".cache/bazel", is_listed=True), strict=True):
        assert ("the action ran" in await output_of(folder, command, isolation=isolation)) == has_run


@EITHER_WAY
async def test_and_one_of_ccache_compiles_nothing(tmp_path, home, is_listed):  # noqa: F811
    for worker, isolation in zip("ab", cache(home / ".cache", is_listed=is_listed), strict=True):
        folder = project(tmp_path / worker, {"a.c": "int main() { return 0; }"})
        statistics = await output_of(
            folder, "ccache -z; ccache cc -c a.c; ccache --print-stats", isolation=isolation
        )
        assert f"\ncache_miss\t{int(worker == 'a')}\n" in statistics


@pytest.mark.parametrize("tool", ["ccache", "sccache"])
async def test_a_cached_compiler_sees_a_new_header_that_hides_an_old_one(tmp_path, home, tool):  # noqa: F811
    files = {"a.c": '#include "a.h"', "near/other.h": "", "far/a.h": "int a;"}
    folder = project(tmp_path, files)
    # Both tools distrust a file that is only a second old.
    command = f"sleep 2; {tool} cc -Inear -Ifar -c a.c 2>&1; :"
    listed, _ = cache(home / ".cache", is_listed=True)
    assert "error" not in await output_of(folder, command, isolation=listed)
    project(tmp_path, {"near/a.h": "#error broken"})
    assert "broken" in await output_of(folder, command, isolation=listed)


OWN_STORE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can't link from the home")


@pytest.mark.parametrize(
    "remedy",
    [pytest.param("", marks=OWN_STORE), "--store-dir ~/.local/share/pnpm/store"],
    ids=["plain", "remedy"],
)
async def test_pnpms_listed_store_lasts(tmp_path, home, remedy):  # noqa: F811
    listed, _ = cache(home / ".local/share/pnpm/store", is_listed=True)
    store = f'"$(pnpm store path {remedy})"'
    await output_of(tmp_path / "a", f"mkdir -p {store} && touch {store}/kept", isolation=listed)
    assert "kept" in await output_of(tmp_path / "b", f"ls {store}; :", isolation=listed)


PYTEST_PLUGINS = {
    "conftest.py": """import os, pytest
@pytest.fixture(scope="session", autouse=True)
def no_leaks():
    yield
    assert "leak" not in os.environ["BREAK"]""",
    "test_a.py": """import os, pytest
@pytest.fixture(scope="module", autouse=True)
def proxy():
    os.environ["PROXY"] = "on"
    yield
    del os.environ["PROXY"]
    assert "proxy" not in os.environ["BREAK"]
@pytest.mark.dependency()
def test_login(): assert False
@pytest.mark.dependency(depends=["test_login"])
def test_pay(): assert "pay" not in os.environ["BREAK"]
def test_last(): assert False""",
    "test_b.py": "import os\ndef test_direct(): assert 'PROXY' not in os.environ",
}


@pytest.mark.parametrize(
    "options",
    [
        "-p no:flaky -p no:pytest-retry --reruns 2",
        "-p no:flaky -p no:pytest-retry --reruns 2 -n 2 --dist loadfile",
        "-p no:flaky -p no:rerunfailures -p no:dependency --retries 2",
        "-p no:pytest-retry -p no:rerunfailures --force-flaky",
    ],
)
@pytest.mark.parametrize("broken", ["", "leak", "proxy", "pay"])
async def test_a_quarantine_beside_the_usual_plugins_of_pytest(tmp_path, options, broken):
    """PYTEST_PYTHON has pytest-dependency, pytest-rerunfailures, pytest-retry, pytest-xdist and flaky."""
    command, listed = f"BREAK={broken} $PYTEST_PYTHON -m pytest {options}", ("test_login", "test_last")
    verdict, output, _ = await run(
        tmp_path, command, PYTEST_PLUGINS, *(f"test_a.py::{each}" for each in listed)
    )
    assert verdict.passed == (not broken) and (broken or verdict.quarantined_failures == (0, 1)), output
