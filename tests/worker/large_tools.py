"""Jobs under real Gradle and Bazel, which are too large for the suite. See tests/README.md."""

import pytest

from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_named_tests import ask
from tests.worker.test_result_caches import assert_only_main_sees_an_outage
from tollgate.worker.runner import Verdict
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
    assert verdict == Verdict(True, None, (good,)), output
    verdict, output = await ask(folder, command, bad, kind="scout", test_output=tool)
    assert verdict == Verdict(False, bad), output
    # A whole run must not replay a short one's pass.
    await ask(folder, f"rm -f .git/tollgate-run-all-tests; {command}", good, kind="scout", test_output=tool)
    whole = shell_runner(folder, f"rm -f .git/tollgate-*; {command}", test_output=tool)
    verdict, output = await run_to_the_end(whole)
    assert verdict == Verdict(False, bad), output


@pytest.mark.parametrize("options", ["", "--configuration-cache --build-cache"])
async def test_gradle_runs_only_the_classes_of_those_tests(tmp_path, monkeypatch, options):
    (folder := tmp_path / "gradle").mkdir()
    monkeypatch.setenv("GRADLE_USER_HOME", str(folder))
    tests = ("BadTest > no", "SumTest > adds", "SumTest > skipped", "SumTest > isNew")
    await check(tmp_path, f"gradle --offline {options} test", GRADLE, "gradle", *tests)


async def test_bazel_runs_only_those_targets(tmp_path):
    command = "bazel --batch --output_user_root=$OUTSIDE/bazel test --spawn_strategy=local //..."
    await check(tmp_path, command, BAZEL, "bazel", "//:bad", "//:good", "//:new")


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
