# Sourced by the other scripts. Leaves the shell in the repository's root, with .venv and .tools on PATH.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PATH="$PWD/.venv/bin:$PWD/.tools/bin:$PATH"

have() { command -v "$1" >/dev/null; }

find_python() {
    for python in python3.11 python3 python; do
        if "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null; then
            echo "$python"
            return
        fi
    done
    echo "Tollgate needs Python 3.11 or later on PATH." >&2
    return 1
}

make_venv() {
    local python
    [[ -x .venv/bin/pip ]] && return
    python=$(find_python)
    "$python" -m venv .venv
}

# install_package [EXTRA]: does nothing if the dependencies have not changed since the last time.
install_package() {
    local stamp=".venv/.installed-${1:-base}" wanted
    wanted="$PWD $(cat pyproject.toml constraints.txt | cksum)"
    [[ -f $stamp && $(<"$stamp") == "$wanted" ]] && return
    echo "Installing Tollgate and its dependencies into .venv" >&2
    make_venv
    .venv/bin/python -m pip install --quiet --disable-pip-version-check \
        --constraint constraints.txt --editable ".${1:+[$1]}"
    echo "$wanted" >"$stamp"
}

# conda_create FOLDER PACKAGE...
conda_create() {
    local conda
    conda=$(command -v micromamba || command -v mamba || command -v conda) || return 1
    "$conda" create --quiet --yes --prefix "$1" --override-channels --channel conda-forge "${@:2}"
}

# from_conda_forge PROGRAM PACKAGE
from_conda_forge() {
    conda_create "$PWD/.tools/$1" "$2" &&
        ln -sf "../$1/bin/$1" ".tools/bin/$1"
}

# unpack_from_debian PROGRAM PACKAGE: needs no root, and starts no service as `apt-get install` would.
unpack_from_debian() {
    have apt-get || return 1
    local folder="$PWD/.tools/$1"
    local apt=(apt-get -qq -o "Dir::State::Lists=$folder/lists" -o "Dir::Cache=$folder/cache")
    mkdir -p "$folder/lists/partial" "$folder/cache"
    (cd "$folder" && "${apt[@]}" update && "${apt[@]}" download "$2" && dpkg-deb -x "$2"_*.deb . && rm -r lists cache ./*.deb) &&
        ln -sf "../$1/usr/bin/$1" ".tools/bin/$1"
}

# install_from_debian PACKAGE: only as root, since a test run should not ask for a password.
install_from_debian() {
    have apt-get && [[ $EUID == 0 ]] && apt-get -qq update &&
        DEBIAN_FRONTEND=noninteractive apt-get -qq install --yes --no-install-recommends "$1" >/dev/null
}

# from_npm PROGRAM PACKAGE
from_npm() {
    npm install --silent --prefix "$PWD/.tools/$1" "$2" &&
        ln -sf "../$1/node_modules/.bin/$1" ".tools/bin/$1"
}

# from_pypi PROGRAM PACKAGE...: in an environment of its own, so that it limits none of the gate's versions.
from_pypi() {
    python -m venv "$PWD/.tools/$1" &&
        "$PWD/.tools/$1/bin/pip" install --quiet --disable-pip-version-check "${@:2}" &&
        ln -sf "../$1/bin/$1" ".tools/bin/$1"
}

# GitHub's published schemas, for the stand-in that the tests run. Only the files in use are unpacked.
unpack_github_schemas() {
    local folder=.tools/github-schemas package name version
    [[ -f $folder/complete ]] && return
    for package in openapi@24.0.0 openapi-webhooks@12.1.0 graphql-schema@16.0.0; do
        name=${package%@*} version=${package#*@}
        local files=(--strip-components=2 package/generated/{api.github.com,ghes-3.19}.json)
        [[ $name == graphql-schema ]] && files=(--strip-components=1 package/schema.graphql)
        mkdir -p "$folder/$name"
        (cd "$folder/$name" && npm pack --silent "@octokit/$package" >/dev/null &&
            tar -xzf "octokit-$name-$version.tgz" "${files[@]}" && rm "octokit-$name-$version.tgz") || return 1
    done
    touch "$folder/complete"
}

# In CI, tests/conftest.py fails each test that would be skipped.
missing() {
    echo "Can't install $1 here. Put it on PATH, or $2." >&2
}

# Workers isolate jobs with it. Installed for the whole machine, it also gets that machine's AppArmor rules.
install_bubblewrap() {
    mkdir -p .tools/bin
    have bwrap || install_from_debian bubblewrap || unpack_from_debian bwrap bubblewrap ||
        from_conda_forge bwrap bubblewrap || {
        echo "Can't install bubblewrap here. Put bwrap on PATH." >&2
        return 1
    }
}

install_pypi_tools() {
    have buildbot || from_pypi buildbot buildbot{,-worker,-www}==4.3.0 buildbot-gitea==1.8.0 ||
        missing buildbot "the test with Buildbot is skipped"
    have uv || from_pypi uv uv || missing uv "the tests of its cache are skipped"
    have oidc-provider-mock || from_pypi oidc-provider-mock oidc-provider-mock==0.3.4 authlib==1.6.5 ||
        missing oidc-provider-mock "the tests of sign-in are skipped"
}

install_npm_tools() {
    unpack_github_schemas || missing npm "the GitHub tests are skipped"
    have jest || from_npm jest jest@30.5.2 || missing jest "the test of the recipe for npm is skipped"
    have turbo || from_npm turbo turbo@2.11.20 || missing turbo "the test of Turborepo's cache is skipped"
}

# One at a time, since apt and conda each lock their own files.
install_system_tools() {
    install_bubblewrap
    have "${TOLLGATE_ETCD:-etcd}" || unpack_from_debian etcd etcd-server || from_conda_forge etcd 'etcd>=3.4.20' || {
        echo "Can't install etcd here. Put etcd 3.4.20 or later on PATH." >&2
        return 1
    }
    have chromium || install_from_debian chromium || missing chromium "the browser tests are skipped"
    have gitea || from_conda_forge gitea 'gitea=1.25' || missing "Gitea 1.25" "the Gitea tests are skipped"
    have act || from_conda_forge act 'act=0.2' || missing act "the test of the Actions workflow is skipped"
    have ip || install_from_debian iproute2 || missing iproute2 "the tests that cut the network can't run"
    local tool
    for tool in ssh:openssh-client cc:build-essential make:make curl:curl ninja:ninja-build pkill:procps \
        nft:nftables; do
        have "${tool%:*}" || install_from_debian "${tool#*:}" || missing "${tool%:*}" "the tests that use it can't run"
    done
    have go || from_conda_forge go 'go-nocgo=1.26' || missing go "the tests of cached results are skipped"
    have promtool || unpack_from_debian promtool prometheus || missing promtool "the test of the alerts is skipped"
    have git-lfs || unpack_from_debian git-lfs git-lfs || from_conda_forge git-lfs git-lfs ||
        missing git-lfs "the test of a job's own git-lfs is skipped"
}
