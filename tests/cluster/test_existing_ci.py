"""The manual's steps for any CI, with its own configuration and script."""

import re
import textwrap
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from tests.cluster.harness import ROOT, run, until
from tollgate.base.config import Ci

PAGE = (ROOT / "docs/operate/existing-ci.md").read_text()


def example(language: str, word: str) -> str:
    blocks = re.findall(rf"(?s)```{language}\n(.*?)```", PAGE)
    return textwrap.dedent(next(block for block in blocks if word in block))


def test_a_ci_that_runs_the_manuals_script_lands_one_change_and_fails_another(gate, project, tmp_path):
    (config := tmp_path / "tollgate.toml").write_text(example("toml", "[repo]"))
    up = ("up", "--config", config, "--repo", project.origin)
    assert "ci.max_builds" in gate.refusal(*up, "--workers", 2)
    assert "has [ci]" in gate.refusal(*up, "--job", "true")
    assert gate.json(*up)["ci_token_file"] == str(gate.folder / "tokens" / "ci")
    assert [*gate.pids()] == ["coordinator-1"]
    api, token, seen = gate.api, gate.cluster.token("ci"), set()
    good = project.branch("good", {"Makefile": "test:\n\ttest ! -e broken\n"})
    ids = [api.approve(good), api.approve(project.branch("broken"))]

    def serve() -> bool:
        project.git("fetch", "--prune", "origin")
        branches = project.git(
            "for-each-ref", "--format=%(refname:lstrip=3)", "refs/remotes/origin/tollgate-ci/"
        )
        for branch in set(branches.split()) - seen:
            seen.add(branch)
            project.git("checkout", "--detach", f"origin/{branch}")
            facts = {
                "TOLLGATE_URL": api.urls[0],
                "TOLLGATE_CI_TOKEN": token,
                "BUILD_URL": "https://ci.example/1",
            }
            run(
                ["sh", "-c", example("sh", "curl")],
                project.clone,
                None,
                BRANCH_NAME=branch,
                no_proxy="*",
                **facts,
            )
        return not (branches or api.status()["queued"] or api.change(ids[1])["searching"])

    until(serve)
    assert api.endings(*ids) == ["merged", "failed"]
    assert re.search(r"test +failed +https://ci.example/1", gate.cli("show", ids[1]).stdout)
    assert "test: failed https://ci.example/1" in gate.cli("logs", ids[1]).stdout
    gate.check_promises()
    report = {"commit": good, "name": "test", "state": "passed"}
    assert api.ask("POST", "/v1/checks", report)[0] == 403
    assert api.ask("POST", "/v1/checks", report, token)[0] == 404
    assert api.ask("POST", "/v1/checks", report | {"tests": ["x" * 100] * 50_000}, token)[0] == 404
    status, refusal = api.ask("POST", "/v1/checks", report | {"state": "skipped"}, token)
    assert status == 400 and "one of running, passed, failed, error" in refusal["error"]
    assert api.ask("GET", "/v1/changes", None, token)[0] == 403


def test_the_manuals_script_outlasts_an_outage_and_stops_at_a_refusal(project):
    statuses, script = [503, 404], example("sh", "curl")

    class Gate(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(statuses.pop(0))

    with HTTPServer(("127.0.0.1", 0), Gate) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        done = run(
            ["sh", "-c", f"make() {{ echo TESTED; }}\n{script}"],
            project.clone,
            None,
            TOLLGATE_URL=url,
            no_proxy="*",
        )
        server.shutdown()
    assert (done.returncode, statuses) == (1, []) and "TESTED" not in done.stdout
    tries, seconds = map(int, re.search(r"--retry (\d+) --retry-delay (\d+)", script).groups())
    assert tries * seconds >= Ci(checks=("test",)).timeout_seconds


def test_a_gate_moves_from_workers_to_a_ci_and_back_with_a_build_running(gate, project, tmp_path):
    gate.hold()
    change = gate.up("--workers", 2).approve(project.branch("a"))
    gate.chain_builds(1)
    (config := tmp_path / "ci.toml").write_text('[ci]\nsees_every_file = true\nchecks = ["test"]')
    gate.cli("up", "--config", config, "--repo", project.origin)
    assert [*gate.pids()] == ["coordinator-1"]
    until(lambda: project.origin_git("branch", "--list", "tollgate-ci/chain/*"))
    until(lambda: not any(map(gate.cluster.process, gate.cluster.manifest.draining)))
    gate.release()
    assert gate.up(settings="[[jobs]]").endings(change) == ["merged"]
    gate.check_promises()
