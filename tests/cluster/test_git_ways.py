"""Attributes, squashes, refusals and reverts, through the command line of a running gate."""

LINES = "".join(f"line {number}\n" for number in range(20))


def test_attributes_decide_a_conflict_and_the_audit_agrees(gate, project):
    api = gate.up()
    files = {
        ".gitattributes": "deps.lock merge=binary\nNEWS merge=union\n",
        "deps.lock": LINES,
        "NEWS": "old\n",
    }
    base = project.branch("base", files)
    assert api.endings(api.approve(base)) == ["merged"]
    edits = [{"deps.lock": LINES.replace(line, "edited")} for line in ("line 2", "line 17")]
    edits += [{"NEWS": f"old\n{item}\n"} for item in ("one", "two")]
    gate.hold()
    changes = [api.approve(project.branch(f"c{number}", each, on=base)) for number, each in enumerate(edits)]
    gate.release()

    assert api.endings(*changes) == ["merged", "failed", "merged", "merged"]
    assert [api.change(changes[1])[field] for field in ("reason", "because_of")] == ["conflict", changes[:1]]
    assert project.origin_git("show", "main:NEWS").split() == ["old", "one", "two"]
    gate.check_promises()


def test_a_squash_keeps_its_trailers_and_can_be_reverted(gate, project):
    gate.up(settings="[repo]\nmerge_method = 'squash'")
    project.branch("signed", {"signed.txt": "text"})
    project.git("commit", "--amend", "--signoff", "--message=Sign it", "--trailer=Change-Id: I12")
    project.git("push", "--force", "origin", "HEAD:refs/heads/signed")
    change = gate.json("approve", project.git("rev-parse", "HEAD"), "--wait")["id"]
    keys = project.origin_git("log", "-1", "--format=%(trailers:keyonly)", "main").split()
    assert keys[:3] == ["Signed-off-by", "Change-Id", "Tollgate-Change"]

    assert 'Revert "Sign it"' in gate.cli("revert", change, "--wait").stdout
    assert project.files() == set()
    assert "nothing to revert" in gate.refusal("revert", change)
    gate.check_promises()


def test_a_name_that_no_file_system_takes_is_refused(gate, project):
    gate.up()
    blob = project.git("hash-object", "-w", "/dev/null")
    project.git("update-index", "--add", "--cacheinfo", f"100644,{blob},{'n' * 273}")
    commit = project.git("commit-tree", "-mLong", "-p", project.main, project.git("write-tree"))
    project.git("push", "origin", f"{commit}:refs/heads/long")
    assert "has 273 bytes, and file systems take 255" in gate.refusal("approve", commit)
