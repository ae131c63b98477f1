"""The checks that isolate a job."""

from tests.mutations.mutation import Mutation

SANDBOX, SHELL = "tests/worker/test_sandbox.py", "tests/worker/test_shell.py"
LIKE_A_SHELL, CREDENTIALS = "tests/worker/test_like_a_shell.py", "tests/worker/test_credentials.py"
CLUSTER, MASKING = "tests/cluster/test_isolation.py", "tests/worker/test_masking.py"
NEIGHBOURS, LARGE_TREES = "tests/worker/test_host_lock.py", "tests/worker/test_large_trees.py"
NETWORK, TEMPORARY = "tests/worker/test_sealed_network.py", "tests/worker/test_temporary.py"
CACHES = "tests/worker/test_tool_caches.py"

# A file, the tests that answer for it, and its checks as (name, code, what stands there without it).
LISTED = [
    (
        "worker/secrets/masking.py",
        (MASKING,),
        ("a known secret is masked", "_masked(data, self.spans(readings_of(data)))", "data"),
        ("no secret is cut in two", "if start < cut < end:", "if False:"),
    ),
    (
        "worker/secrets/masking.py",
        (MASKING,),
        ("a login is masked", "_without_logins(data[:cut])", "data[:cut]"),
        ("the start of a credential is held back", "self._held = data[cut:] + unfinished", "cut = len(data)"),
        ("a secret variable is masked", "self._learn(secrets_among(variables, named.listed))", "pass"),
        (
            "a traced secret is masked",
            "self._learn(secrets_among({name: value}, self._printed.listed), is_given=True)",
            "pass",
        ),
        ("so is one in a test's name", "_without_logins(_masked(data, spans))", "data"),
    ),
    (
        "worker/secrets/masking.py",
        (MASKING,),
        ("a marked value is hidden", "if len(text) >= SHORTEST_SECRET:", "if False:"),
        ("an unfinished value is held back", "cut = min(cut, value.label)", "pass"),
        ("and an unfinished label", "cut = label.start() if label else len(data)", "cut = len(data)"),
    ),
    (
        "worker/shell/switches.py",
        ("tests/worker/test_result_caches.py",),
        ("Go's results expire", 'test -d "$cache" &&', "false &&"),
        ("also in a cache that the job chooses", "GOFLAGS=-count=1 %s", "GOFLAGS=%s"),
        ("or that its scripts choose", "if _MOVES_GO.search(said):", "if False:"),
        ("and so do Gradle's", "if _MOVES_GRADLE.search(said):", "if False:"),
        ("only a job's own settings are edited", " and files.launch.is_own(settings):", ":"),
    ),
    (
        "worker/shard.py",
        (CLUSTER, "tests/forge/test_pull_requests.py"),
        (
            "a job's own secrets are masked",
            "await unless_stuck(lambda: self._mask.cover(self._named, os.environ))",
            "pass",
        ),
        ("a log is masked", "JobLog(start.log_bytes, self._mask)", "JobLog(start.log_bytes)"),
        ("a test's name is masked", "self._mask.name(result.test)", "result.test"),
        ("a symptom is masked", "seconds, self._mask.name(test))", "seconds, test)"),
    ),
    (
        "worker/sandbox/sandbox.py",
        (
            SANDBOX,
            SHELL,
            LIKE_A_SHELL,
            CREDENTIALS,
            NETWORK,
            TEMPORARY,
            "tests/worker/test_registry_logins.py",
            "tests/worker/test_withheld.py",
        ),
        (
            "an idle checkout is closed",
            "close_to_others(checkout.parent, self.user)",
            "checkout.parent.chmod(0o755)",
        ),
        ("a job gets no secret variable", "not name.startswith(WITHHELD_VARIABLES)", "True"),
        ("nor one that git signs in with", "if name not in given_to_git", ""),
        ("no variable holds a token", "holds_any(value, secrets) or ", ""),
        ("nor another gate's", ", *token_folders()}", "}"),
        ("other checkouts are hidden", "{dir, tokens_dir,", "{tokens_dir,"),
        ("the configuration's files are hidden", "*gate_paths(config_file, config), ", ""),
        ("other gates are hidden", ", *private_paths()]", "]"),
        ("credentials are hidden", "*credentials.paths(), ", ""),
        ("also from another account", "credentials.paths_kept_from(home_of(self.user))", "[]"),
        ("a rewritten store stays hidden", "mounts.freeze_entries(store.resolve().parent)", "pass"),
        ("the cache is read-only", "Access.READ, shared", "Access.WRITE, shared"),
        ("the gate's code is read-only", ", Path(tollgate.__file__).parent]", "]"),
        ("a job changes only a copy of its programs", " | programs.installed", ""),
        ("and of its home", "give_own_home(mounts, self.user)", "[]"),
        ("and of what links lead to", "mounts.guard(programs.linked)", "pass"),
        ("links stay as they are", "mounts.fix_links(programs.links)", "pass"),
        ("control groups are read-only", 'Path("/sys/fs/cgroup"), ', ""),
        ("a job runs as its user", 'f"--reuid={account.pw_uid}", ', ""),
        ("other slots are hidden", "mounts.allow(Access.HIDDEN, slot.others)", "pass"),
        ("a sealed job has its own network", "own_network=has_own_network", "own_network=False"),
        ("a service's socket stays in reach", "mounts.connect(sockets)", "pass"),
        ("but not an engine's", "sockets - engines_among(sockets)", "sockets"),
        ("a call to a hidden engine is seen", "mounts.swap(decoys.files)", "pass"),
        ("a registry's login is hidden", "in settings_without_logins():", "in ():"),
        ("a listed path must exist", "if missing := [", "if missing := [] and ["),
        ("changed settings are read again", "credentials.refresh()", "pass"),
    ),
    (
        "worker/sandbox/isolation.py",
        (SANDBOX, SHELL),
        ("a job has its own processes", '"--unshare-pid", ', ""),
        ("a job can't unmount", '"--cap-drop", "ALL"', '"--cap-add", "ALL"'),
        ("a job can't signal bubblewrap", ', "setsid", "--wait"]', "]"),
    ),
    (
        "worker/sandbox/own_folders.py",
        (TEMPORARY,),
        (
            "a job has its own temporary folders",
            "mounts.temporary(Access.FRESH, temporary)",
            "mounts.allow(Access.WRITE, temporary)",
        ),
        (
            "and shared memory",
            'mounts.temporary(Access.SCRATCH, [Path("/dev/shm")])',
            'mounts.allow(Access.WRITE, [Path("/dev/shm")])',
        ),
        ("and writes nothing else for good", "Access.COPY if is_root else Access.FOREIGN", "Access.WRITE"),
    ),
    (
        "worker/reaper/services.py",
        (NETWORK,),
        ("a socket that was linked into place is found", "if not os.path.lexists(name))", "if False)"),
    ),
    (
        "worker/sandbox/late_sockets.py",
        (NETWORK,),
        (
            "a late socket stays hidden",
            "if (real := os.path.realpath(path)) in shown:",
            "if real := str(path):",
        ),
    ),
    (
        "worker/reaper/namespaces.py",
        (NETWORK,),
        ("a job keeps its own socket", "if has_own_network and any(", "if False and any("),
    ),
    (
        "worker/reaper/outbound.py",
        (NETWORK,),
        ("a closed port outside is refused", "if error != errno.ETIMEDOUT:", "if False:"),
    ),
    (
        "worker/sandbox/isolation.py",
        (NETWORK,),
        (
            "a container engine breaks the seal",
            "if engine := engine_in_reach(isolation):",
            "if engine := None:",
        ),
    ),
    (
        "worker/sandbox/own_folders.py",
        (CACHES,),
        ("a moved cache is only read", "if _MOVES_A_CACHE.search(name)", "if False"),
        ("no daemon of the machine builds", "for name in _DAEMONS", "for name in ()"),
    ),
    (
        "worker/secrets/credentials.py",
        (SANDBOX, CREDENTIALS),
        ("a job can't replace git's socket folder", "kept | {self._socket_folder}", "kept"),
        (
            "a job can't plant git settings",
            '        for folder in (self._home / ".ssh",',
            '        return\n        for folder in (self._home / ".ssh",',
        ),
        ("what git's settings name is hidden", " | self.git.named", ""),
        ("what ssh's settings name is hidden", " | self._ssh.named", ""),
    ),
    (
        "runtime/private_paths.py",
        (SANDBOX,),
        ("a stopped gate stays hidden", ", *(path for paths in _remembered() for path in paths)", ""),
    ),
    (
        "worker/secrets/git_and_ssh.py",
        (CREDENTIALS,),
        ("a conditional include counts", "self._include(setting)", "pass"),
    ),
    (
        "worker/sandbox/mounts.py",
        (SANDBOX,),
        ("a hidden path's folders can't be renamed", "steps += self._pins(access, fixed)", "pass"),
    ),
    (
        "worker/reaper/namespaces.py",
        (LIKE_A_SHELL,),
        ("jobs have different process ids", "init * (int(GOLDEN_RATIO * ids) | 1) % ids", "1"),
    ),
    (
        "worker/reaper/host_lock.py",
        (NEIGHBOURS,),
        ("a job that runs alone keeps others out", "self._set(fcntl.F_RDLCK, runs)", "pass"),
        ("no job is overtaken", "self._set(fcntl.F_RDLCK, asked + self._asked_at)", "pass"),
    ),
    (
        "worker/shell/room.py",
        ("tests/worker/test_leftovers.py",),
        ("a disk that was short is watched", "return self._used_up", "return None"),
    ),
    (
        "worker/checkout/contents.py",
        ("tests/worker/test_sources.py",),
        (
            "an ignored submodule is in the diff",
            "repository.show_submodule_moves(work.git_dir, gitmodules)",
            "pass",
        ),
    ),
    (
        "worker/checkout/workspace.py",
        (LARGE_TREES,),
        ("a tight disk blames no tree", "return not is_nearly_full(self.folder)", "return True"),
    ),
    (
        "packs/publish/blame.py",
        ("tests/worker/test_hosts.py",),
        ("a confirmation ends no failure to deliver", "if key not in self._undelivered:", "if True:"),
    ),
    (
        "packs/room.py",
        (LARGE_TREES,),
        ("nor does a tight leader or cell", " and not is_nearly_full(folder) else", " else"),
    ),
    (
        "worker/shell/runner.py",
        (NEIGHBOURS, SHELL, "tests/worker/test_leftovers.py", "tests/worker/test_result_caches.py"),
        (
            "no change passes on another's result of Go",
            "if not self.assignment.job.selects_tests:",
            "if False:",
        ),
        ("all output is read", "await race(self._read_the_rest(reading), stop.wait())", "pass"),
        ("a job that is not sealed is alone", "not self._is_sealed or ", ""),
        ("a failure on a tight disk runs again", "and room.may_have_run_out and", "and False and"),
        ("a full disk is no failure", "ran_out=room.ran_out", "ran_out=False"),
    ),
    (
        "worker/sandbox/own_folders.py",
        ("tests/worker/test_credentials.py",),
        ("the job account's home is refused", "Path(value).resolve().is_relative_to(home)", "False"),
    ),
    (
        "worker/checkout/slots.py",
        (LIKE_A_SHELL,),
        ("outsiders can't reach a checkout", "os.fchmod(lock, 0o700)", "os.fchmod(lock, 0o711)"),
        (
            "only the checkout itself is moved back",
            "os.path.samestat(self.checkout.lstat(), self._facts) and not self.checkout.is_symlink()",
            "True",
        ),
    ),
    (
        "worker/reaper/reaper.py",
        (SANDBOX, NETWORK),
        (
            "nor is a job that lost its network",
            "network.close() else CUT_OFF",
            "network.close() else outcome",
        ),
        (
            "a failed sandbox is no verdict",
            "next_sender(line)):\n                    return NOT_STARTED",
            "next_sender(line)):\n                    return FAILED",
        ),
    ),
    (
        "worker/reaper/network.py",
        (CLUSTER, NETWORK),
        ("a job's last words leave", "(self._loop.turn(0) or self._streams.sending)", "False"),
        ("nor through the relay", 'check(libc.unshare(CLONE_NEWIPC), "unshare")', "pass"),
    ),
    (
        "local/git_server.py",
        (CLUSTER,),
        ("a job can't push over HTTP", "[_refuse_jobs] if", "[] if"),
    ),
]

MUTATIONS = {Mutation(file, *check): list(suites) for file, suites, *checks in LISTED for check in checks}
