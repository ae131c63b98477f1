"""The safety checks of a checkout and its sources."""

from tests.mutations.mutation import Mutation

REUSE, DAMAGE = "tests/worker/test_checkout.py", "tests/worker/test_verification.py"
SOURCES, LEFTOVERS = "tests/worker/test_sources.py", "tests/worker/test_leftovers.py"
HOSTS, LFS = "tests/worker/test_hosts.py", "tests/worker/test_lfs_servers.py"
DROPPED = "tests/worker/test_dropped_content.py"

# As (file, tests that answer for it, name, code, what stands there without it).
LISTED = (
    (
        "git/mirror/inspection.py",
        "tests/git/test_damage.py",
        "a refusal needs a whole main",
        'await git("rev-list", "--quiet", main, "--")',
        "pass",
    ),
    (
        "worker/checkout/verify.py",
        DAMAGE,
        "a written file is hashed",
        "found) != entry.id:",
        "found) is None:",
    ),
    (
        "worker/checkout/verify.py",
        REUSE,
        "a folder has its tree's names",
        "^ {*files, *folder.folders}",
        "& set()",
    ),
    (
        "worker/checkout/verify.py",
        DAMAGE,
        "a converted file's blob is hashed",
        ' or object_id(b"blob", blob) != id',
        "",
    ),
    ("git/reader.py", DAMAGE, "a tree is hashed", "[-1]) != id:", "[-1]) is None:"),
    (
        "worker/checkout/contents.py",
        DAMAGE,
        "the base's trees are read",
        "read_difference(tree, ",
        "entries(",
    ),
    (
        "worker/checkout/workspace.py",
        DAMAGE,
        "a failure needs sound packs",
        "if failed and any(",
        "if False and any(",
    ),
    (
        "worker/checkout/workspace.py",
        LEFTOVERS,
        "a mount is not swept",
        " and not holds_mount(self.checkout)",
        "",
    ),
    (
        "worker/checkout/workspace.py",
        LEFTOVERS,
        "a full disk is not the tree's fault",
        "for fault in _MACHINE_FAULTS",
        "for fault in ()",
    ),
    (
        "worker/checkout/worktree.py",
        REUSE,
        "an edited index is dropped",
        " or memory.index != self._index_stamp()",
        "",
    ),
    (
        "worker/checkout/worktree.py",
        REUSE,
        "new attributes rewrite the files",
        "sweep.attributes_changed or ",
        "",
    ),
    ("worker/checkout/worktree.py", REUSE, "git holds the lock", ", inherit=[self._lock]", ""),
    ("worker/checkout/lfs_files.py", SOURCES, "LFS content is hashed", "== pointer.oid:", "is not None:"),
    (
        "worker/cache/loan.py",
        DAMAGE,
        "a damaged cache is emptied",
        "await lender.discard(generation, doubt_leader=sealed)",
        "pass",
    ),
    (
        "worker/cache/loan.py",
        REUSE,
        "a sound cache is kept",
        "if sealed and not wrong_content and",
        "if False and",
    ),
    ("packs/publish/packer.py", DAMAGE, "a doubted leader checks its pack", "if verify:", "if False:"),
    (
        "packs/publish/addresses.py",
        SOURCES,
        "a stranger sees no login",
        "if self.trusted or not self.url:",
        "if True:",
    ),
    (
        "packs/publish/addresses.py",
        SOURCES,
        "the gate's files stay out",
        "private_paths(), False",
        "(), False",
    ),
    ("packs/publish/addresses.py", SOURCES, "nor are they borrowed", " and not borrows", ""),
    ("packs/publish/lfs.py", SOURCES, "a login stays on its site", "if same_site and", "if"),
    ("packs/publish/lfs.py", LFS, "a login follows no redirect", "host_of(target) == host_of(url)", "True"),
    (
        "packs/publish/lfs.py",
        LFS,
        "no redirect drops TLS",
        'target.scheme not in ("https", url.scheme)',
        "False",
    ),
    (
        "packs/publish/http.py",
        LFS,
        "a stranger sees no header",
        "if trusted or name in",
        "if True or name in",
    ),
    ("packs/publish/blame.py", HOSTS, "a refusal must last", ">= REFUSAL_SECONDS", ">= 0"),
    ("packs/publish/blame.py", HOSTS, "main's hosts blame nobody", "if not on_host:", "if True:"),
    (
        "packs/publish/blame.py",
        HOSTS,
        "a stranger's trouble is no pause",
        "if trouble.is_mains else None",
        "",
    ),
    ("packs/publish/lfs.py", SOURCES, "strangers get no .netrc", "if address.trusted and given", "if given"),
    ("packs/publish/blame.py", HOSTS, "the login must work elsewhere", "await need.probe()", "pass"),
    ("packs/publish/blame.py", HOSTS, "two blips are no outage", "now - began + LONGEST_GAP_SECONDS", "1e9"),
    (
        "worker/checkout/contents.py",
        DROPPED,
        "a new submodule is confirmed",
        "        if is_new:",
        "        if False:",
    ),
    (
        "worker/checkout/contents.py",
        DROPPED,
        "new LFS content is confirmed",
        "if not via and (added",
        "if False and (added",
    ),
    ("packs/publish/clone.py", DROPPED, "a ref must hold the commit", " and await self.git(*holders)", ""),
    (
        "worker/shard.py",
        "tests/cluster/test_checkouts.py",
        "a pass confirms its sources",
        "await self._confirm_sources(runner.assignment.supply)",
        "pass",
    ),
    (
        "coordinator/landing/lander.py",
        "tests/cluster/test_checkouts.py",
        "a landing confirms its sources",
        "await self._added.first_dropped(stale)",
        "None",
    ),
    (
        "coordinator/leadership/leader.py",
        "tests/cluster/test_checkouts.py",
        "a new leader knows what passed trees add",
        "await self._notes.load()",
        "pass",
    ),
    (
        "base/errors.py",
        "tests/worker/test_faults.py",
        "an error holds no login",
        "redact(super().__str__())",
        "super().__str__()",
    ),
)

MUTATIONS = {Mutation(file, *check): [suite] for file, suite, *check in LISTED}
