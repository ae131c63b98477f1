"""The checks that isolate a job."""

from tests.mutations.mutation import Mutation

SANDBOX, SHELL = "tests/worker/test_sandbox.py", "tests/worker/test_shell.py"
CLUSTER = "tests/cluster/test_isolation.py"

# For each file: the tests that answer for it, and its checks as (name, code, what stands there without it).
LISTED = {
    "worker/sandbox/sandbox.py": (
        (SANDBOX, SHELL),
        ("a job gets no secret variable", "not name.startswith(WITHHELD_VARIABLES)", "True"),
        ("no variable holds a token", "set(_tokens_in(tokens_dir))", "set()"),
        ("no variable holds the password", "[origin_secret(config)]", "[]"),
        ("a job has its own processes", '"--unshare-pid", ', ""),
        ("a job can't unmount", '"--cap-drop", "ALL"', '"--cap-add", "ALL"'),
        ("a job can't signal bubblewrap", ', "setsid"]', "]"),
        ("other checkouts are hidden", "{dir, tokens_dir,", "{tokens_dir,"),
        ("the configuration's files are hidden", "*gate_paths(config_file, config), ", ""),
        ("other gates are hidden", " | private_paths()", ""),
        ("credentials are hidden", "*self._credentials.paths(), ", ""),
        ("a job can't plant git settings", "self._credentials.reserve_names()", "pass"),
        ("a rewritten store stays hidden", "mounts.freeze_entries(store.resolve().parent)", "pass"),
        ("the cache is read-only", "Access.READ, shared", "Access.WRITE, shared"),
        ("the gate's code is read-only", "own_programs(self._bwrap)", "set()"),
        ("so are the programs that it runs", "else account_programs()", "else set()"),
        ("control groups are read-only", ', Path("/sys/fs/cgroup")', ""),
        ("a job runs as its user", 'f"--reuid={account.pw_uid}", ', ""),
    ),
    "worker/sandbox/mounts.py": (
        (SANDBOX,),
        ("a hidden path's folders can't be renamed", "if not self._emptied(parent):", "if False:"),
    ),
    "worker/shell/reaper.py": (
        (SANDBOX,),
        ("a failed sandbox is no verdict", " or announced.read(1) else NOT_STARTED", " else ending"),
    ),
    "local/git_server.py": (
        (CLUSTER,),
        ("a job can't push over HTTP", "[_refuse_jobs] if", "[] if"),
    ),
}

MUTATIONS = {
    Mutation(file, *check): list(suites) for file, (suites, *checks) in LISTED.items() for check in checks
}
