"""The checks on what the gate signs, and on the signatures of what is approved."""

from tests.mutations.mutation import Mutation

GIT, GATE = "tests/git/test_signing.py", "tests/coordinator/test_signatures.py"
FORGES = "tests/forge/test_signatures.py"

LISTED = {
    ("git/origin/landing_commits.py", GIT): [("a landing is signed", "objects.signed(commit)", "commit")],
    ("git/merge/revert.py", GATE): [("a revert is signed", "objects.signed(", "(")],
    ("git/origin/host_check.py", GIT): [("a trial is signed", "self._objects.signed if", "str if")],
    ("runtime/private_paths.py", GIT): [("jobs can't read the signing key", "config.repo.signing_key, ", "")],
    ("coordinator/approvals/admission.py", GATE): [
        ("signatures are put to the host", "await self._check_signatures(ready)", "pass")
    ],
    ("coordinator/approvals/signatures.py", GATE): [
        ("a host that refuses all blames no signature", "await self._host.check_landing()", "pass")
    ],
    ("forge/gitea/forge.py", FORGES): [
        ("Gitea verifies each signature", "if not each.commit.verification.verified", "if False")
    ],
    ("forge/github/ruling.py", FORGES): [("GitHub verifies each signature", "if rules.signed", "if False")],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
