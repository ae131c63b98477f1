#!/bin/sh
# Can a trial find a rule about changed files? It does if the job fails on the true base, and passes on one
# that shows every file. Usage: experiments/finding_rules.sh EMPTY_FOLDER, with towncrier on PATH.
# See journal/three-kinds-of-job.md.
set -eu
cd "$1" && git init -q -b main
commit() { git add -A && git -c user.name=a -c user.email=a@example.com commit -qm "$1"; }
mkdir -p src/api news docs
touch src/api/schema.json src/api/client.py src/core.py news/1.feature docs/a.md CHANGELOG.md
printf '[tool.towncrier]\ndirectory = "news"\n' >towncrier.toml
commit main

changed() { git diff --name-only "$base...HEAD"; }
towncrier_check() { towncrier check --compare-with "$base"; }
changelog_always() { changed | grep -q CHANGELOG; }
news_if_src() { ! changed | grep -q ^src/ || changed | grep -q ^news/; }
client_if_schema() { ! changed | grep -q schema.json || changed | grep -q client.py; }

for probe in new-file docs/a.md src/core.py "$(git ls-files)"; do
    git checkout -q --detach main
    git ls-files | grep -vxF "$probe" | xargs -r chmod +x
    touch .keep && commit "every file" && every=$(git rev-parse HEAD)
    git ls-files | xargs chmod -x && git rm -qf .keep
    for file in $probe; do echo >>"$file"; done
    commit probe
    for rule in towncrier_check changelog_always news_if_src client_if_schema; do
        found=missed
        if ! (base=main && $rule) >/dev/null 2>&1 && (base=$every && $rule) >/dev/null 2>&1; then found=found; fi
        echo "$(echo "$probe" | wc -l) file(s), first $(echo "$probe" | head -1): $rule $found"
    done
done
