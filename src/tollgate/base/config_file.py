"""Reads the configuration from its TOML file, and makes the paths in it absolute."""

import os
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from tollgate.base.config import Checkout, Config, declared_kinds
from tollgate.base.errors import TollgateError, explain

Overrides = Mapping[str, Mapping[str, object]]

_CI_NEEDS_A_KIND = (
    "say under [ci] how its checks use their diff, since the gate can't see that. Set runs_all_tests = true"
    " if they always run every test, selects_tests = true if their choice follows dependencies, or else"
    " sees_every_file = true. With the last, a rule about which files changed must compare with its merge"
    " base with the branch"
)
_REMOVED_JOB_KEYS = {
    "locks_in_home": (
        "Each job has a home of its own, so write `sealed = true`, and keep a shared lock in a folder that"
        " show_to_jobs lists. With `sealed = false`, the job runs alone on its host"
    ),
    "unseen_ports": (
        "With `sealed = true`, each job has a network of its own. One with `sealed = false`, or that may use"
        " a container engine, runs alone on its host"
    ),
}


def _located(name: str, folder: Path) -> str:
    # Path.expanduser raises for an unknown user.
    return str(folder / os.path.expanduser(name))  # noqa: PTH111


def resolve_repo(repo: str, folder: Path = Path()) -> str:
    """A path is made absolute, since the gate's processes run elsewhere. A URL stays as it is."""
    if ":" in repo.partition("/")[0] or repo[:1] in ("", "-", "/"):
        return repo
    return str(Path(_located(repo, folder)).resolve())


def _refuse_removed_keys(tables: dict[str, Any], source: object) -> None:
    gates = tables["gates"] if isinstance(tables.get("gates"), list) else []
    for gate in (table for table in (tables, *gates) if isinstance(table, dict)):
        if isinstance(checkout := gate.get("checkout"), dict) and checkout.pop("shared", False):
            raise TollgateError(
                f"{source}: delete `shared` under [checkout], since a shared checkout could pass a broken"
                " change. Each worker needs the disk for a checkout of its own"
            )
        for job in gate["jobs"] if isinstance(gate.get("jobs"), list) else []:
            for key, instead in _REMOVED_JOB_KEYS.items():
                if isinstance(job, dict) and key in job:
                    raise TollgateError(f"{source}: delete `{key}` under [[jobs]]. {instead}")


def _in_place_of_jobs(tables: dict[str, Any]) -> str:
    if "ci" in tables:
        return "[ci]"
    has_file = isinstance(repo := tables.get("repo"), dict) and "jobs_file" in repo
    return "repo.jobs_file" if has_file else ""


def parse_config(text: str, source: object, overrides: Overrides | None = None) -> Config:
    """`overrides` holds keys by table, which replace those in `text`. Those of `jobs` go to its only job."""
    try:
        tables = tomllib.loads(text)
        for name in ("job", "gate"):
            if isinstance(tables.get(f"{name}s"), dict):
                raise TollgateError(f"{source}: start each {name} with [[{name}s]], in two brackets")
        for name, values in (overrides or {}).items():
            if name == "jobs" and (instead := _in_place_of_jobs(tables)):
                if values:
                    keys = ", ".join(values)
                    raise TollgateError(f"{source} has {instead}, so there is no job to take {keys}")
                continue
            table = tables.setdefault(name, [{}] if name == "jobs" else {})
            if values and isinstance(table, list):
                if len(table) != 1:
                    raise TollgateError(f"{source} has several jobs: set their {', '.join(values)} there")
                table = table[0]
            if isinstance(table, dict):
                table.update(values)
        _refuse_removed_keys(tables, source)
        config = msgspec.convert(tables, Config)
        config.check_jobs_file()
        if any(ci and not declared_kinds(ci) for ci in (config.ci, *(gate.ci for gate in config.gates))):
            raise ValueError(_CI_NEEDS_A_KIND)
    except (ValueError, msgspec.ValidationError) as error:
        raise TollgateError(f"{source}: {explain(error)}") from None
    return config


def load_config(path: Path, overrides: Overrides | None = None) -> Config:
    """Reads `path`. Relative file names in it are taken from its directory."""
    try:
        config = parse_config(path.read_text(encoding="utf-8-sig"), path, overrides)
    except OSError as error:
        raise TollgateError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise TollgateError(f"{path}: save it as UTF-8") from None
    folder = path.resolve().parent
    files: dict[str, object] = {
        name: _located(value, folder)
        for name in ("tokens_dir", "tls_ca", "tls_cert", "tls_key")
        if (value := getattr(config.security, name))
    }
    for name in ("hide_from_jobs", "show_to_jobs"):
        files[name] = tuple(_located(path, folder) for path in getattr(config.security, name))
    key = config.repo.signing_key and _located(config.repo.signing_key, folder)

    def located(checkout: Checkout) -> Checkout:
        return replace(
            checkout, local_folders=tuple(_located(each, folder) for each in checkout.local_folders)
        )

    config = replace(
        config,
        repo=replace(config.repo, url=resolve_repo(config.repo.url, folder), signing_key=key),
        checkout=located(config.checkout),
        security=replace(config.security, **files),
        cluster=replace(config.cluster, sqlite_file=_located(config.cluster.sqlite_file, folder)),
        gates=tuple(
            replace(
                gate,
                url=gate.url and resolve_repo(gate.url, folder),
                checkout=gate.checkout and located(gate.checkout),
            )
            for gate in config.gates
        ),
    )
    # Only now can two paths of one repository be told alike.
    try:
        config.check_gates()
    except ValueError as error:
        raise TollgateError(f"{path}: {error}") from None
    return config
