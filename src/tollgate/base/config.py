"""The one TOML file that configures every role."""

import hashlib
import os
import re
from functools import lru_cache, partial
from typing import Annotated, Any, Literal, get_args
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, field
from msgspec.structs import asdict, replace

from tollgate.base.errors import TollgateError, form
from tollgate.base.gates import DEFAULT_GATE, Tenant, gate_path, repository_of
from tollgate.base.globs import mistake_in
from tollgate.base.plain_commands import only_runs_its_tool

MOST = 2**62
Count = Annotated[int, Meta(ge=1, le=MOST)]
Seconds = Annotated[float, Meta(gt=0, le=10**9)]
Name = Annotated[
    str,
    form(r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z", "a name of up to 63 ASCII letters, digits, dots and dashes"),
]
Url = Annotated[str, form(r"^https?://[^/\s]+\Z", "an address with no path, such as https://host:7410")]
Link = Annotated[str, form(r"^https?://\S+\Z", "a URL that starts with http:// or https://")]
Identity = Annotated[str, form(r"^\w[^<>\n\x00]*\Z", "one line that starts with a letter and has no < or >")]
Origin = Annotated[str, form(r"^[^-\s]", "a git URL, or the path of a bare repository")]
Branch = Annotated[str, form(r"^(?!refs/)\w[\w./-]*\Z", "a branch's plain name, such as main")]
PathInTree = Annotated[
    str,
    form(
        r"^(?!(.*/)?(\.|\.\.|\.git)(/|\Z))[^/\\\n\x00]+(/[^/\\\n\x00]+)*\Z",
        "a file's path from the top of the repository, such as .tollgate.toml",
    ),
]
Variable = Annotated[str, form(r"^[A-Za-z_][A-Za-z0-9_]*\Z", "a variable's name, not its value")]
Share = Annotated[float, Meta(ge=0.001, le=10**6)]
WebhookEvent = Literal[
    "merged",
    "failed",
    "withdrawn",
    "confirmed",
    "overturned",
    "paused",
    "resumed",
    "quarantined",
    "unquarantined",
]

_PRIVATE_LINK = r"https://|http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(/|$)"
CONFIG_FILE = "tollgate.toml"
SQLITE_FILE = "store.sqlite"
GITHUB_PUSHES_PER_MINUTE = 6.0
HANG_AFTER_SECONDS = 3600.0
FORGES = ("gitea", "github")


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


Readable = Annotated[
    str,
    form(
        r"^(https?|ssh)://([^/:@\s]+@)?[^/@\s]+/\S+\Z",
        "a URL with a path and no password, such as https://HOST/team/*",
    ),
]


class Repo(Section, frozen=True, kw_only=True):
    url: Origin
    branch: Branch = "main"
    # These two mean what they do in `OtherGate`.
    share: Share = 1.0
    stopped: bool = False
    merge_method: Literal["merge", "squash"] = "merge"
    # The gate builds real changes and writes nothing, so a trial risks nothing. There is no gain to measure.
    # It is off since nothing lands. Turn it on to try the gate beside another queue. See
    # journal/gate-identity.md.
    dry_run: bool = False
    poll_seconds: Seconds = 1.0
    # The system's timers can't wait much longer.
    timeout_seconds: Annotated[float, Meta(gt=0, le=10**6)] = 60.0
    # It keeps under a host's limit: at the peak, 6 pushes a minute in place of 11 to 13. It is off, except on
    # GitHub, since waits grow by up to half a minute. Set it if the host throttles. See journal/github.md.
    pushes_per_minute: Annotated[float, Meta(ge=1, le=10**6)] | None = None
    committer_name: Identity = "Tollgate"
    committer_email: Identity = "tollgate@localhost"
    # This key signs what the gate lands, its reverts and its trial pushes.
    signing_key: (
        Annotated[str, form(r"^(?!.*-----BEGIN)[^\n\x00]+\Z", "the path of an SSH private key")] | None
    ) = None
    # A change may name these private repositories as a submodule or LFS server, besides those that main
    # does. If it is unset, git-credentials lists them, unless there are several gates.
    may_read: tuple[Readable, ...] | None = None
    # This file on the branch holds `[[jobs]]`, so that an edit is reviewed and needs no restart. It is
    # unset since whoever can approve then chooses the commands. See journal/jobs-from-main.md.
    jobs_file: PathInTree | None = None

    def __post_init__(self) -> None:
        # Git would take the user for the host and the password for a port, and quote both in its complaint.
        if re.match(r"https?://[^/@:\[]*:(?!\d+/)[^/@]*/.*@", self.url):
            raise ValueError("write each / in the url's password as %2F")


def _pickled_as_json(section: Section) -> tuple[object, ...]:
    """`job_digest` leaves out only the default objects themselves, which a plain pickle would copy."""
    return partial(msgspec.json.decode, type=type(section)), (msgspec.json.encode(section),)


class Job(Section, frozen=True, kw_only=True):
    name: Name = "test"
    # A blank one would pass every change.
    command: Annotated[str, form(r"\S", "a shell command")]
    shards: Annotated[int, Meta(ge=1, le=256)] = 1
    # Its shards run only on workers that have all of these.
    labels: tuple[Name, ...] = ()
    # If it is unset, a shard is stopped once it seems hung, and after two hours in any case.
    timeout_seconds: Seconds | None = None
    # No silent shard is stopped as hung before it has run this long.
    hang_after_seconds: Seconds = HANG_AFTER_SECONDS
    # The next four tell the gate which test failed, which shortens waits: the simulated p99 is 91 minutes
    # with names, and 194 with only an exit status at the end. None was measured alone. They are off since
    # they depend on the job's output. Set one for any job that runs tests. See journal/test-names.md.
    #
    # A log line that matches fails the shard at once. The group `test`, if any, names the test.
    failure_pattern: str | None = None
    # This tool's output names each test as it fails, while the job goes on. Those reports are only hints.
    test_output: Literal["pytest", "bazel", "go", "gradle"] | None = None
    # This does the same for any other output. The group `test` names the test.
    test_pattern: str | None = None
    # This glob, relative to the checkout, finds the JUnit XML reports that name the failed test.
    junit: str | None = None
    # These variables' values are masked in its output, besides those whose names say that they are secret.
    secrets: tuple[Variable, ...] = ()
    runner: Name = "shell"
    # A sealed job has its own network, temporary folders and home. Any other runs alone on its host. Unset
    # means true, but a gate that an earlier release has led waits until each job says which.
    sealed: bool | None = None
    # A job that declares none of these three gets a diff that shows every file, so that no choice of tests
    # can hide a failure. If it reads that, it must also pass on the true one. See journal/second-run.md.
    # Every build runs every test, with no selection and no cached results. The job then gets a real base.
    # It is off since a job that does select could land a broken change. Turn it on wherever it is true.
    runs_all_tests: bool = False
    # It runs every test that its diff can affect, so it gets a real base and runs far fewer. It is off since
    # a choice by file names would land a broken change. Turn it on only if it follows dependencies.
    selects_tests: bool = False
    # It is run only on the diff that shows every file, which saves the second run. It is off since a rule
    # such as "add a news file" then always passes. Turn it on if the diff only chooses the tests.
    sees_every_file: bool = False
    # A shard whose worker is lost runs again alone. That saves a tenth of the worker time if builds span many
    # machines that are preempted. It is off since a job that splits its tests anew on each run could then
    # skip some, and pass. Turn it on if a shard's tests depend only on its number and the checkout. See
    # journal/lost-shards.md.
    rerun_lost_shards: bool = False
    # It can run only the tests that it is asked for, and keeps no result of that in a remote cache. Culprits
    # are then found sooner. Unless `can_focus` sees that it is so, it is off, since a cache could replay such
    # a pass and land a broken change. Turn it on wherever it is true. See journal/short-runs-as-hints.md.
    runs_named_tests: bool | None = None
    # It runs only if the build's diff touches one of these patterns, so docs need not wait for a suite. It is
    # off since a missing pattern can land a broken change. Set it if the job reads no other files. See
    # journal/jobs-by-paths.md.
    paths: (
        Annotated[
            tuple[Annotated[str, Meta(min_length=1, max_length=1000)], ...],
            Meta(min_length=1, max_length=1000),
        ]
        | None
    ) = None
    # Without a vote it runs on spare workers, apart from the builds, and only reports on the change.
    voting: bool = True

    @property
    def asks_for_seal(self) -> bool:
        return self.sealed is not False

    def runs_alone(self, *, can_seal: bool) -> bool:
        """On a worker that can seal jobs, or can't. Any other runner keeps its jobs apart in its own way."""
        return not self.asks_for_seal or (self.runner == "shell" and not can_seal)

    @property
    def may_keep_results(self) -> bool:
        return not (self.runs_all_tests or only_runs_its_tool(self.command))

    @property
    def can_focus(self) -> bool:
        if self.runs_named_tests is not None:
            return self.runs_named_tests
        return bool(self.test_output) and not self.may_keep_results

    @property
    def identity(self) -> str:
        """Its name, and a digest of how it runs. No other job has a part in that, and nor do its `paths`."""
        return _identity(self)

    __reduce__ = _pickled_as_json

    def __post_init__(self) -> None:
        _check_kind(self)
        for pattern in self.paths or ():
            if mistake := mistake_in(pattern):
                raise ValueError(f"the pattern {pattern!r} in paths {mistake}")
        for key in ("failure_pattern", "test_pattern"):
            try:
                re.compile(getattr(self, key) or "")
            except re.error as error:
                raise ValueError(f"{key} is not a regular expression: {error}") from None
        if self.test_pattern is not None and "test" not in re.compile(self.test_pattern).groupindex:
            raise ValueError("test_pattern needs a group that names the test, as in FAILED (?P<test>.+)")


@lru_cache(maxsize=2048)
def _identity(job: Job) -> str:
    usual = replace(job, paths=None, sealed=None if job.asks_for_seal else False)
    values = ((each, getattr(usual, each.name)) for each in msgspec.structs.fields(usual))
    given = {each.name: value for each, value in values if value != each.default}
    return f"{job.name}@{hashlib.sha256(msgspec.json.encode(given, order='sorted')).hexdigest()[:8]}"


class JobLimits(Section, frozen=True, kw_only=True):
    """What the jobs in `repo.jobs_file` may ask for."""

    labels: tuple[Name, ...] = ()
    # This counts the shards of all the jobs together.
    max_shards: Annotated[int, Meta(ge=1, le=1024)] = 32
    # It lets a job say `sealed = false`, for tests that can't run sealed. It is off since such a job reaches
    # its machine's services, and holds the whole host. See journal/jobs-from-main.md.
    unsealed: bool = False
    runners: tuple[Name, ...] = ("shell",)
    # These are added to every job's own.
    secrets: tuple[Variable, ...] = ()

    __reduce__ = _pickled_as_json


def _is_glob_of_files(pattern: str) -> bool:
    parts = pattern.split("/")
    names_folders = parts[-1] in ("", ".", "..", "**")
    is_outside = not parts[0] or os.path.normpath(pattern).split("/")[0] == ".."
    return not (names_folders or is_outside or any("**" in part and part != "**" for part in parts))


class Ci(Section, frozen=True, kw_only=True):
    """Builds run on a team's own CI, in place of jobs on workers."""

    checks: Annotated[
        tuple[Annotated[str, form(r"^\S([^\n]{0,253}\S)?\Z", "a check's name, on one line")], ...],
        Meta(min_length=1, max_length=100),
    ]
    max_builds: Annotated[int, Meta(ge=1, le=10**5)] = 10
    # This account's statuses and check runs on the forge count. If it is unset, only `POST /v1/checks` does.
    account: Annotated[str, form(r"^\S+\Z", "a login on the forge")] | None = None
    # This counts from the push. It is unset since a CI may say nothing while a build is in its queue.
    start_seconds: Seconds | None = None
    timeout_seconds: Seconds = 7200.0
    # Set it for Jenkins, whose failed builds have the status `error`, or each is retried six times. It is
    # off since other systems use that status for their own troubles. See journal/existing-ci.md.
    error_is_failure: bool = False
    # A pass that links to a run there counts only once Jenkins itself says that the run has ended well. It is
    # off since it needs a login, in the token file `jenkins`. Set it for any Jenkins that reports to Gitea.
    # See journal/bugs/185-jenkins-passes-at-checkout.md.
    jenkins_url: Link | None = None
    # It lets the check runs of a GitHub App other than Actions pass. It is off since an App can overwrite a
    # failure without trace. Turn it on if each attempt gets a new check run. See the same entry.
    check_runs_are_final: bool = False
    # This runs on the leader, for each build that is no longer wanted.
    cancel_command: Annotated[str, form(r"\S", "a shell command")] | None = None
    # A host may start no runs for the branches past a limit of its own.
    branches_per_push: Annotated[int, Meta(ge=1, le=1000)] = 20
    # These mean what they do for a job, and each speaks for all of the checks. A file must set one, since the
    # gate can't see whether a CI reads its diff.
    runs_all_tests: bool = False
    selects_tests: bool = False
    sees_every_file: bool = False

    def __post_init__(self) -> None:
        _check_kind(self)
        if len(set(self.checks)) < len(self.checks):
            raise ValueError("checks names one check twice")
        if own := [name for name in self.checks if name.partition("/")[0] == "tollgate"]:
            raise ValueError(f"{own[0]} is the gate's own check: name those of your CI")
        if self.jenkins_url and not self.account:
            raise ValueError("jenkins_url checks what Jenkins posts on the forge, so it needs account too")
        if self.start_seconds and self.start_seconds > self.timeout_seconds:
            raise ValueError("start_seconds is above timeout_seconds, and both count from the push")


def is_undeclared(tester: Job | Ci) -> bool:
    """Whether it does not say how it chooses its tests, so that its diff must show every file."""
    return not (tester.runs_all_tests or tester.selects_tests)


def _in_words(tester: Job | Ci) -> str:
    return f"job {tester.name}" if isinstance(tester, Job) else "[ci]"


def declared_kinds(tester: Job | Ci) -> list[str]:
    return [key for key in ("runs_all_tests", "selects_tests", "sees_every_file") if getattr(tester, key)]


def _check_kind(tester: Job | Ci) -> None:
    if len(kinds := declared_kinds(tester)) > 1:
        raise ValueError(f"{kinds[0]} and {kinds[1]} can't both be true: keep the one that is")


class Checkout(Section, frozen=True, kw_only=True):
    """What a job's checkout holds, beyond the tree and the commit of main that it is on."""

    lfs: bool = True
    submodules: bool = True
    # It adds all of main's history, and the origin's tags. It is off since each machine then keeps a copy.
    # Turn it on for jobs that run `git log` or `git describe`. Nothing was measured, and no journal entry
    # weighs it.
    history: bool = False
    # Submodules may be in these folders of a coordinator's machine. That of a local origin always counts.
    local_folders: tuple[str, ...] = ()


class Queue(Section, frozen=True, kw_only=True):
    policy: Literal["classic", "wide", "scouted"] = "scouted"
    max_carry: Annotated[int, Meta(ge=1, le=64)] = 16
    # `scouted` builds only what landing needs, and those builds carry the other changes. That takes 1.39
    # runs a change in place of 2.25. It is off since 88% of changes then have no commit of their own on main,
    # against 33%. Turn it on if workers are paid by the minute. See docs/performance.md.
    thin_chain: bool = False
    # No failure is reported until its full proof is complete, so no outage can fail a good change even for a
    # while. It is off since every change then waits for the proofs ahead of it, which nearly doubles the wait
    # in a busy queue. Turn it on if a failure sets off something that can't be undone. See
    # journal/verdict-first.md.
    confirm_first: bool = False
    # If it is unset, the gate needs the workers for one build.
    min_workers: Count | None = None
    # If it is unset, the policy chooses.
    window_start: Count | None = None
    window_floor: Count = 3
    window_ceiling: Count | None = None
    window_increase: Annotated[int, Meta(ge=0, le=MOST)] = 1
    window_divisor: Count = 2
    # These globs match project directories. Other files belong to their directory, cut at `project_depth`.
    projects: tuple[str, ...] = ()
    project_depth: Count = 3

    def __post_init__(self) -> None:
        if self.window_ceiling and self.window_ceiling < max(self.window_floor, self.window_start or 0):
            raise ValueError("window_ceiling is below window_floor or window_start")


_GivenVariable = Annotated[str, form(r"^[A-Za-z_][A-Za-z0-9_]*\Z", "a variable's name, not its value")]


class Tries(Section, frozen=True, kw_only=True):
    """Builds of commits that nobody has reviewed."""

    # It lets an approver test a commit before its review. If unset, it is on with workers, and off under
    # [ci], where the gate can't seal a build. Turn it on there if its branches get no secrets. See
    # journal/side-builds.md.
    enabled: bool | None = None
    # One person or token may have so many under way.
    per_person: Annotated[int, Meta(ge=1, le=500)] = 3
    # Tries get these despite their seal: variables, variables whose values are masked, paths that the workers
    # list, and local ports.
    variables: tuple[_GivenVariable, ...] = ()
    secrets: tuple[_GivenVariable, ...] = ()
    show: tuple[Annotated[str, form(r"^/[^\x00]+\Z", "a whole path from /")], ...] = ()
    ports: tuple[Annotated[int, Meta(ge=1, le=65535)], ...] = ()


class Cluster(Section, frozen=True, kw_only=True):
    """Every long-lived process by name, with the address at which the others reach it."""

    coordinators: dict[Name, Url] = field(default_factory=dict)
    cells: dict[Name, Url] = field(default_factory=dict)
    # If it is empty, the gate uses the embedded SQLite store.
    stores: dict[Name, Url] = field(default_factory=dict)
    sqlite_file: str = SQLITE_FILE
    store_quota_mib: Annotated[int, Meta(ge=16, le=MOST // 2**20)] = 8192
    lease_seconds: Seconds = 2.0
    worker_lease_seconds: Seconds = 10.0
    # A worker has this long to fetch and check out a tree. The build is then lost, and nobody is blamed.
    prepare_seconds: Seconds = 900.0

    def __post_init__(self) -> None:
        urls = [
            urlsplit(url) for nodes in (self.coordinators, self.cells, self.stores) for url in nodes.values()
        ]
        if len({(url.hostname, url.port, url.scheme) for url in urls}) < len(urls):
            raise ValueError("two nodes have the same address")
        if len(self.stores) not in (0, 3):
            raise ValueError("stores must list three members, or none for SQLite")
        # Each would keep a queue of its own, unless `sqlite_file` names a file that they share.
        hosts = {urlsplit(url).hostname for url in self.coordinators.values()}
        if len(hosts) > 1 and not self.stores and self.sqlite_file == SQLITE_FILE:
            raise ValueError("coordinators on several hosts can't share SQLite: list three stores")


class Security(Section, frozen=True, kw_only=True):
    tokens_dir: str = "tokens"
    tls_ca: str | None = None
    tls_cert: str | None = None
    tls_key: str | None = None
    # It saves making certificates. No gain was measured, and no journal entry weighs it. It is off since
    # tokens then cross the network in clear. Turn it on only where something else encrypts that network.
    allow_plain: bool = False
    # The rest is for the workers that `up` starts. Others take options.
    isolate_jobs: bool = True
    hide_from_jobs: tuple[str, ...] = ()
    show_to_jobs: tuple[str, ...] = ()
    # Jobs run as this account, which keeps them from the worker's own files. That gain has no figure. It
    # is unset since it needs root and a second account. Set it unless you trust every author. See
    # journal/isolation.md.
    job_user: str | None = None


class Retention(Section, frozen=True, kw_only=True):
    """Verdicts and their deciding builds are kept for good. These bound everything else."""

    records: Annotated[int, Meta(ge=10_000, le=MOST)] = 1_000_000
    builds: Annotated[int, Meta(ge=1000, le=MOST)] = 200_000
    # The store holds between this many verdicts and twice as many. Older ones move to the origin.
    changes: Annotated[int, Meta(ge=1000, le=MOST)] = 100_000
    log_days: Seconds = 14.0
    log_bytes_per_shard: Count = 8 * 2**20
    log_bytes_per_cell: Count = 20 * 2**30


class ForgeSettings(Section, frozen=True, kw_only=True):
    url: Link
    repo: Annotated[str, form(r"^[\w.-]+/[\w.-]+(?<!\.git)\Z", "OWNER/NAME, without .git")]
    # Pull requests link to the dashboard here. If it is unset, they link to the first coordinator.
    dashboard_url: Link | None = None
    sync_seconds: Seconds = 5.0
    # A pull request with a pending check holds its landing this long, and is then withdrawn.
    hold_seconds: Seconds = 600.0
    # With "command", an approving review alone queues nothing.
    queue_on: Literal["review", "command"] = "review"
    # Adding it counts as /merge, and removing it as /cancel.
    label: Annotated[str, Meta(min_length=1)] | None = None


class Gitea(ForgeSettings, frozen=True, kw_only=True):
    # These are the status patterns of the workflows that an owner requires. Gitea's API does not show them.
    required_workflows: tuple[str, ...] | None = None
    # The operator has found that this release, which is newer than the gate knows, has no new merge rule.
    accepted_version: Annotated[str, form(r"^\d+\.\d+\Z", "a release such as 29.0")] | None = None


class GitHub(ForgeSettings, frozen=True, kw_only=True):
    app_id: Count
    sync_seconds: Seconds = 15.0


Listed = Annotated[tuple[Annotated[str, form(r"^\S", "a name")], ...], Meta(min_length=1)]


class ChangeClass(Section, frozen=True, kw_only=True):
    """Caps how many of the changes that it matches are queued at once. One match in any list is enough."""

    name: Name
    max_queued: Count
    # These are names of tokens or people, groups of the sign-in provider, or logins on the forge.
    approvers: Listed | None = None
    # These two match a pull request's author and its labels.
    authors: Listed | None = None
    labels: Listed | None = None

    @property
    def matches_all(self) -> bool:
        return not (self.approvers or self.authors or self.labels)


class OtherGate(Section, frozen=True, kw_only=True):
    """One more branch, on the same nodes and workers. What it leaves out is as for the default gate."""

    name: Name
    branch: Branch
    url: Origin | None = None
    # This is its weight, while the gates want more workers than there are.
    share: Share = 1.0
    # No coordinator runs it, so that it can be restored.
    stopped: bool = False
    merge_method: Literal["merge", "squash"] | None = None
    dry_run: bool | None = None
    # A gate of another repository does not inherit this.
    may_read: tuple[Readable, ...] | None = None
    jobs: tuple[Job, ...] = ()
    jobs_file: PathInTree | None = None
    job_limits: JobLimits | None = None
    ci: Ci | None = None
    checkout: Checkout | None = None
    queue: Queue | None = None
    classes: tuple[ChangeClass, ...] = ()
    tries: Tries | None = None
    gitea: Gitea | None = None
    github: GitHub | None = None
    # Its repository is on no forge, so the `approver` token may queue any commit.
    no_forge: bool = False

    def __post_init__(self) -> None:
        if self.jobs_file and (self.jobs or self.ci):
            raise ValueError("jobs_file takes the place of [[gates.jobs]] and [gates.ci]: keep one of them")
        if self.no_forge and (self.gitea or self.github):
            raise ValueError("it has a forge's table and `no_forge = true`: keep one of them")


class Oidc(Section, frozen=True, kw_only=True):
    """People sign in with this provider, and their groups give their rights."""

    issuer: Link
    client_id: Annotated[str, Meta(min_length=1)]
    viewers: tuple[str, ...] = ()
    approvers: tuple[str, ...] = ()
    admins: tuple[str, ...] = ()
    groups_claim: str = "groups"
    # The gate asks for these besides `openid`. By default they are `profile` and `email`, with `groups` and
    # `offline_access` if the provider has them.
    scopes: tuple[str, ...] = ()
    session_hours: Annotated[float, Meta(gt=0, le=24 * 90)] = 12.0

    def __post_init__(self) -> None:
        if not (self.viewers or self.approvers or self.admins):
            raise ValueError("nobody could sign in: name a group in viewers, approvers or admins")


class Webhook(Section, frozen=True, kw_only=True):
    url: Link
    # A confirmation changes nothing, and would be a second notice of nearly every failure.
    events: Annotated[tuple[WebhookEvent, ...], Meta(min_length=1)] = tuple(
        each for each in get_args(WebhookEvent) if each != "confirmed"
    )
    format: Literal["plain", "slack"] = "plain"

    @property
    def host(self) -> str:
        """What may be shown, since the rest of the address is often a secret."""
        address = urlsplit(self.url)
        return f"{address.hostname or ''}:{address.port or ''}".rstrip(":")

    def __post_init__(self) -> None:
        if not (self.host and urlsplit(self.url).hostname):
            raise ValueError("its url names no host")


class Config(Section, frozen=True, kw_only=True):
    repo: Repo
    # With `repo.jobs_file` this is empty, except in the copy that `with_jobs` returns.
    jobs: tuple[Job, ...] = ()
    job_limits: JobLimits = JobLimits()
    ci: Ci | None = None
    checkout: Checkout = Checkout()
    queue: Queue = Queue()
    tries: Tries = Tries()
    cluster: Cluster = field(default_factory=Cluster)
    security: Security = Security()
    retention: Retention = Retention()
    gitea: Gitea | None = None
    github: GitHub | None = None
    oidc: Oidc | None = None
    webhooks: tuple[Webhook, ...] = ()
    classes: tuple[ChangeClass, ...] = ()
    gates: tuple[OtherGate, ...] = ()

    def __post_init__(self) -> None:
        if not (self.jobs or self.ci or self.repo.jobs_file):
            raise ValueError("nothing tests a change: add [[jobs]] with a command, repo.jobs_file or [ci]")
        if self.ci:
            self._check_ci(self.ci)
        if self.jobs and not self.voting_jobs:
            raise ValueError("every job has `voting = false`, so nothing tests a change: give one a vote")
        if len({job.name for job in self.jobs}) < len(self.jobs):
            raise ValueError("two jobs have the same name")
        for job in self.jobs:
            if job.junit and not _is_glob_of_files(job.junit):
                raise ValueError(
                    f"junit of job {job.name} must match files in the checkout, like out/**/*.xml"
                )
        if self.oidc and not self.security.allow_plain and not re.match(_PRIVATE_LINK, self.oidc.issuer):
            raise ValueError(
                "oidc.issuer would sign people in unencrypted: use https, or set security.allow_plain"
            )
        if len({(hook.url, hook.format) for hook in self.webhooks}) < len(self.webhooks):
            raise ValueError("two webhooks have the same url: keep one, with the events of both")
        if len({each.name for each in self.classes}) < len(self.classes):
            raise ValueError("two classes have the same name")
        if wide := next((each for each in self.classes[:-1] if each.matches_all), None):
            raise ValueError(f"class {wide.name} has no list, so it matches every change: put it last")
        if self.gitea and self.github:
            raise ValueError("a gate has one forge: keep [gitea] or [github]")
        if self.github and not self.repo.pushes_per_minute:
            paced = replace(self.repo, pushes_per_minute=GITHUB_PUSHES_PER_MINUTE)
            msgspec.structs.force_setattr(self, "repo", paced)

    def with_jobs(self, jobs: tuple[Job, ...]) -> "Config":
        """For those of a jobs file. It raises a `ValueError` if they could not stand in the server's."""
        tables: dict[str, Any] = asdict(self) | {"jobs": jobs}
        return type(self)(**tables)

    def check_jobs_file(self) -> None:
        if self.repo.jobs_file and self.jobs:
            raise ValueError(
                "repo.jobs_file takes the place of [[jobs]]: move them to that file, and list their labels"
                " and secrets under [job_limits]"
            )
        has_one = self.repo.jobs_file or any(gate.jobs_file for gate in self.gates)
        if self.job_limits != JobLimits() and not has_one:
            raise ValueError("[job_limits] bounds the jobs of repo.jobs_file: set that, or delete the table")

    def check_gates(self) -> None:
        if self.repo.stopped and all(gate.stopped for gate in self.gates):
            raise ValueError("every gate has `stopped = true`: stop the coordinators instead")
        names = [DEFAULT_GATE]
        guards = {(repository_of(self.repo.url), self.repo.branch): "[repo]"}
        for gate in self.gates:
            if gate.name in names:
                raise ValueError(f"two gates are named {gate.name}, and that of [repo] is {DEFAULT_GATE}")
            names.append(gate.name)
            first = guards.setdefault((self._repository_of(gate), gate.branch), gate.name)
            if first != gate.name:
                raise ValueError(f"gate {gate.name} guards {gate.branch}, as {first} does: keep one of them")
            try:
                self.for_gate(gate.name)
            except ValueError as error:
                raise ValueError(f"gate {gate.name}: {error}") from None
        on_a_forge = {each for gate in self.every_gate if gate.forge for each in gate.classes}
        for each in (each for gate in self.every_gate for each in gate.classes):
            if (each.authors or each.labels) and each not in on_a_forge:
                raise ValueError(
                    f"the authors and labels of class {each.name} are those of pull requests, so they need"
                    " [gitea] or [github]: match a token or a person by `approvers`"
                )

    def for_gate(self, name: str) -> "Config":
        """What one gate runs on.

        Adding or removing another changes only its secrets and its part of a CI.
        """
        if name not in self.gate_names:
            raise TollgateError(f"there is no gate named {name}, only {', '.join(self.gate_names)}")
        if not self.gates:
            return self
        default = OtherGate(
            name=DEFAULT_GATE, branch=self.repo.branch, share=self.repo.share, stopped=self.repo.stopped
        )
        gate = next((each for each in self.gates if each.name == name), default)
        given = {key: value for key, value in asdict(gate).items() if value not in (None, ())}
        tables, path = asdict(self), gate_path(name)
        del tables["gates"]
        if gate.jobs or gate.ci or gate.jobs_file:
            tables |= {"jobs": (), "ci": None}
            given["jobs_file"] = gate.jobs_file
            # To turn tries on for workers says nothing of a CI, nor for one CI of another.
            tables["tries"] = (
                Tries(enabled=False if self.tries.enabled is False else None) if gate.ci else self.tries
            )
        elif self.ci:
            tables["ci"] = self._part_of(self.ci, gate)
        forge = None if gate.gitea or gate.github else self._forge_of(gate)
        tables |= {kind: forge for kind in FORGES if tables[kind]}
        tables |= {key: given[key] for key in given.keys() & tables.keys()}
        for kind in FORGES:
            link = tables[kind] and (tables[kind].dashboard_url or (self.forge and self.forge.dashboard_url))
            if link:
                tables[kind] = replace(tables[kind], dashboard_url=link.rstrip("/") + path)
        given["may_read"] = self._may_read(gate)
        tables["repo"] = replace(self.repo, **{key: given[key] for key in given.keys() & asdict(self.repo)})
        tables["cluster"] = replace(
            self.cluster,
            coordinators={node: url + path for node, url in self.cluster.coordinators.items()},
            cells={node: url + path for node, url in self.cluster.cells.items()},
        )
        tenant = self._tenant(self._repository_of(gate))
        tables["class_approvers"] = self.class_approvers
        return _OneOfSeveral(
            **tables,
            gate=name,
            tenant=tenant,
            default_branch=self.repo.branch,
            listed_secrets=self.listed_secrets,
        )

    def _may_read(self, gate: OtherGate) -> tuple[str, ...]:
        """All gates have the same logins, so each lists what it uses them for."""
        if gate.may_read is not None or self._repository_of(gate) != repository_of(self.repo.url):
            return gate.may_read or ()
        return self.repo.may_read or ()

    def _part_of(self, ci: Ci, gate: OtherGate) -> Ci:
        """The gates that inherit `[ci]` divide its builds, since more would time out in the CI's queue."""
        heirs = (each for each in self.gates if not (each.jobs or each.ci or each.jobs_file))
        shares = self.repo.share + sum(each.share for each in heirs)
        part = int(round(ci.max_builds * gate.share / shares, 6))
        least = min((gate.queue or self.queue).min_workers or 1, ci.max_builds)
        return replace(ci, max_builds=max(part, least))

    def _repository_of(self, gate: OtherGate) -> str:
        return repository_of(gate.url or self.repo.url)

    def _forge_of(self, gate: OtherGate) -> ForgeSettings | None:
        """The default gate's serves every repository on its host. Another spelling may be the same host."""
        if gate.no_forge:
            return None
        own, usual = (
            each.rsplit("/", 2) for each in (self._repository_of(gate), repository_of(self.repo.url))
        )
        if own == usual or not self.forge:
            return self.forge
        if own[0] != usual[0]:
            raise ValueError(
                f"its url is not at {usual[0]}, as that of [repo] is, so its forge is unknown: write both"
                " alike, or give the gate [gates.gitea], [gates.github] or `no_forge = true`"
            )
        return replace(self.forge, repo="/".join(own[1:]))

    def _tenant(self, repository: str) -> Tenant:
        usual = repository_of(self.repo.url)
        jobs = [
            (usual, self.jobs),
            *((self._repository_of(each), each.jobs) for each in self.gates if each.jobs),
        ]
        listed = {(owner, name) for owner, its_jobs in jobs for job in its_jobs for name in job.secrets}
        limits = [
            (usual, self.job_limits),
            *((self._repository_of(each), each.job_limits) for each in self.gates if each.job_limits),
        ]
        listed |= {(owner, name) for owner, its_limits in limits for name in its_limits.secrets}
        own = {name for owner, name in listed if owner == repository}
        id = "" if repository == usual else hashlib.sha256(repository.encode()).hexdigest()[:16]
        return Tenant(id, tuple(sorted(own)) if id else (), tuple(sorted({name for _, name in listed} - own)))

    @property
    def gate_names(self) -> list[str]:
        return [self.gate, *(gate.name for gate in self.gates)]

    @property
    def class_approvers(self) -> tuple[str, ...]:
        """Those of every gate, since one sign-in serves them all."""
        classes = (*self.classes, *(each for gate in self.gates for each in gate.classes))
        return tuple(sorted({name for each in classes for name in each.approvers or ()}))

    @property
    def origins(self) -> set[str]:
        return {self.repo.url, *(gate.url for gate in self.gates if gate.url)}

    @property
    def every_gate(self) -> "list[Config]":
        return [self.for_gate(name) for name in self.gate_names]

    @property
    def gate(self) -> str:
        return DEFAULT_GATE

    @property
    def name_among_several(self) -> str | None:
        return self.gate if self.tenant else None

    @property
    def default_branch(self) -> str:
        """That of the default gate."""
        return self.repo.branch

    @property
    def tenant(self) -> Tenant | None:
        """Set in what `for_gate` returns, if the gate shares its workers."""
        return None

    def _check_ci(self, ci: Ci) -> None:
        if self.tries.variables or self.tries.secrets or self.tries.show or self.tries.ports:
            raise ValueError(
                "under [ci], the CI decides what a try gets: delete tries.variables, secrets, show and ports"
            )
        if self.jobs:
            raise ValueError("[ci] takes the place of [[jobs]]: keep one of them")
        if self.repo.jobs_file:
            raise ValueError("under [ci] the CI defines the jobs, so remove repo.jobs_file")
        if ci.account and not self.forge:
            raise ValueError("ci.account is a login on the forge, so it needs [gitea] or [github]")
        if (self.queue.min_workers or 0) > ci.max_builds:
            raise ValueError("queue.min_workers is above ci.max_builds, so nothing could merge: remove it")

    @property
    def listed_secrets(self) -> tuple[str, ...]:
        """The variables that the server's file calls secret, for any gate."""
        gates: tuple[Config | OtherGate, ...] = (self, *self.gates)
        listers = (*(job for gate in gates for job in gate.jobs), *(gate.job_limits for gate in gates))
        return tuple(sorted({name for each in listers if each for name in each.secrets}))

    @property
    def why_no_tries(self) -> str | None:
        if self.tries.enabled is False:
            return "this gate's operator has turned tries off"
        if self.ci and not self.tries.enabled:
            return "under [ci], tries are off until the gate's operator sets `enabled = true` under [tries]"
        return None

    @property
    def forge(self) -> ForgeSettings | None:
        return self.gitea or self.github

    @property
    def voting_jobs(self) -> tuple[Job, ...]:
        """Those of a build. Its shards are numbered through them, in this order."""
        return tuple(job for job in self.jobs if job.voting)

    @property
    def has_paths(self) -> bool:
        """Whether a build may leave some jobs out."""
        return any(job.paths and job.voting for job in self.jobs)

    @property
    def jobs_file(self) -> str | None:
        return self.repo.jobs_file

    @property
    def shards(self) -> int:
        """Workers that one build holds. On a CI it holds one of `max_builds`, whatever its checks."""
        return sum(job.shards for job in self.voting_jobs) or 1

    @property
    def runs_all_tests(self) -> bool:
        return not self.has_paths and all(each.runs_all_tests for each in self._testers)

    @property
    def selects_tests(self) -> bool:
        return self.has_paths or any(each.selects_tests for each in self._testers)

    @property
    def shows_every_file(self) -> bool:
        return any(map(is_undeclared, self._testers))

    @property
    def undeclared(self) -> list[str]:
        """What declares no kind, as a sentence would name it."""
        return [_in_words(each) for each in self._testers if not declared_kinds(each)]

    @property
    def seeing_every_file(self) -> list[str]:
        return [_in_words(each) for each in self._testers if is_undeclared(each)]

    @property
    def _testers(self) -> tuple[Job | Ci, ...]:
        return (self.ci,) if self.ci else self.voting_jobs

    @property
    def focusing_shards(self) -> frozenset[int]:
        jobs = (job for job in self.voting_jobs for _ in range(job.shards))
        return frozenset(shard for shard, job in enumerate(jobs) if job.can_focus)

    @property
    def movable_shards(self) -> tuple[int, ...]:
        jobs = (job for job in self.voting_jobs for _ in range(job.shards))
        return tuple(shard for shard, job in enumerate(jobs) if job.rerun_lost_shards)

    @property
    def dashboard_url(self) -> str:
        """Where people reach the gate. Empty until it has a coordinator."""
        given = self.forge.dashboard_url if self.forge else None
        return given or next(iter(self.cluster.coordinators.values()), "")

    @property
    def silent_on_sealing(self) -> list[str]:
        """The names of the jobs that say neither `sealed = true` nor `false`."""
        return [job.name for job in self.jobs if job.sealed is None]

    @property
    def job_digest(self) -> str:
        """Names the job definitions. A build counts only under the digest that it ran with.

        If they are left to a jobs file, it names the rules by which that is read.
        """
        contents = replace(self.checkout, local_folders=())
        # To say `sealed = true` changes nothing about a job.
        jobs = tuple(replace(job, sealed=None) if job.sealed else job for job in self.jobs)
        definition: object = jobs if contents == Checkout() else (jobs, contents)
        if self.ci:
            definition = (sorted(self.ci.checks), self.ci.account, self.ci.error_is_failure)
        elif not jobs:
            definition = (self.repo.jobs_file, self.job_limits, contents)
        return hashlib.sha256(msgspec.json.encode(definition, order="sorted")).hexdigest()[:16]


class _OneOfSeveral(Config, frozen=True, kw_only=True):
    gate: str
    tenant: Tenant
    class_approvers: tuple[str, ...]
    listed_secrets: tuple[str, ...]
    default_branch: str
