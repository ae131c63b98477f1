"""`tollgate sim` and `tollgate workload`."""

from pathlib import Path

import click
from rich.console import Console

from tollgate.base.config import Queue
from tollgate.cli.options import declared_option
from tollgate.cli.output import print_table, say
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES, generate, load_workload
from tollgate.lab.workloads.workload import save_workload
from tollgate.policy.registry import POLICIES

seed_option = click.option("--seed", default=1, help="The seed of a named workload. A file has its own.")


@click.command()
@click.argument("source", metavar="WORKLOAD")
@click.option(
    "--policy",
    type=click.Choice(list(POLICIES)),
    default=Queue().policy,
    help="The policy that chooses the builds.",
)
@seed_option
@click.option("--squash", is_flag=True, help="Land squashed commits, so that no pass carries another change.")
@declared_option
@click.option(
    "--max-queued",
    type=click.IntRange(min=1),
    help="Let each token that the workload names have at most this many changes queued.",
)
@click.option("--json", "as_json", is_flag=True, help="Print the figures as one JSON object.")
def sim(
    source: str, policy: str, seed: int, squash: bool, declared: bool, max_queued: int | None, as_json: bool
) -> None:
    """Play WORKLOAD, a file or a name from `tollgate workload`, on the real core in virtual time.

    Exits 1 if a promise was broken, a worker leaked or an approval never ended.
    """
    workload = load_workload(source, seed)
    queue = Queue(policy=policy)  # type: ignore[arg-type]
    config = sim_config(workload, queue, squash=squash, runs_all_tests=declared, max_queued=max_queued)
    simulation = Simulation(workload, config)
    report = simulation.run()
    for violation in simulation.violations:
        say(violation, err=True)
    if as_json:
        click.echo(report.json_line())
    else:
        Console().print(report.table())
    if not report.clean:
        raise SystemExit(1)


@click.command()
@click.argument("name", required=False)
@click.argument("file", required=False, type=click.Path(dir_okay=False, path_type=Path))
@seed_option
def workload(name: str | None, file: Path | None, seed: int) -> None:
    """List the named workloads, or write the one called NAME to FILE (NAME.jsonl if none is given)."""
    if name is None:
        print_table(["name", "traffic"], [(each, recipe.about) for each, recipe in RECIPES.items()])
        return
    generated, file = generate(name, seed), file or Path(f"{name}.jsonl")
    save_workload(generated, file)
    say(f"wrote {len(generated.approvals)} approvals to {file}")
