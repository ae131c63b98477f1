"""The entry point. A command's module is imported only when it runs, so clients start fast."""

import gc
import importlib
import io
import keyword
import sys
from typing import Any

import click

from tollgate.base.errors import TollgateError

# Section -> command -> (module, summary). The summaries are here so that --help imports nothing.
SECTIONS = {
    "Try it": {
        "demo": ("demo", "Play a short workload on a throwaway cluster."),
        "up": ("local", "Start a whole gate on this machine."),
        "down": ("local", "Stop that gate, and keep its data."),
    },
    "Merge changes": {
        "login": ("login", "Sign in through your browser."),
        "logout": ("login", "Delete that sign-in."),
        "try": ("tries", "Build a commit on main, before its review."),
        "tries": ("tries", "List tries, or show or cancel one."),
        "approve": ("changes", "Queue a commit for main."),
        "withdraw": ("changes", "Take an approval back."),
        "retry": ("changes", "Approve failed or withdrawn changes again."),
        "revert": ("changes", "Undo a merged change."),
        "status": ("queries", "Show the gate and its queue."),
        "show": ("queries", "Explain one change."),
        "search": ("history", "Find changes in the queue and in all history."),
        "logs": ("logs", "Print the job output of a change."),
    },
    "Run the gate": {
        "promote": ("changes", "Move a change to the front."),
        "waive": ("changes", "Excuse an edit of the jobs file from main's jobs."),
        "pause": ("admin", "Stop merging."),
        "resume": ("admin", "Merge again."),
        "take-over": ("admin", "Take the branch from a gate that is gone."),
        "machines": ("admin", "List the worker machines."),
        "drain": ("admin", "Give a machine no new builds."),
        "undrain": ("admin", "Put a machine back in service."),
        "flakes": ("history", "List the flaky tests, and what they cost."),
        "quarantine": ("quarantine", "Let jobs excuse a flaky test, for a while."),
        "report": ("history", "Show why the queue is slow, and where time goes."),
        "audit": ("audit", "Check the five promises against git."),
    },
    "Deploy": {
        "init": ("setup", "Write a deployment's configuration and tokens."),
        "check": ("setup", "Check a configuration and its git host."),
        "gitea": ("forge", "Connect the gate to a Gitea repository."),
        "github": ("forge", "Connect the gate to a GitHub repository."),
        "coordinator": ("roles", "Run a coordinator."),
        "store": ("store", "Run, back up or restore the store."),
        "cell": ("roles", "Run a cell, which links workers to the leader."),
        "worker": ("roles", "Run this machine's workers."),
        "git": ("roles", "Serve a bare repository, for trials."),
    },
    "Measure": {
        "sim": ("sim", "Play a workload in virtual time."),
        "bench": ("bench", "Play a workload on a real cluster."),
        "workload": ("sim", "Write a workload file."),
    },
}
MODULES = {name: module for commands in SECTIONS.values() for name, (module, _) in commands.items()}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in MODULES:
            return None
        # What imports make is never garbage, and searching it takes a good part of a short command's time.
        gc.disable()
        module = importlib.import_module(f"tollgate.cli.{MODULES[cmd_name]}")
        gc.freeze()
        gc.enable()
        command: click.Command = getattr(
            module, cmd_name.replace("-", "_") + "_" * keyword.iskeyword(cmd_name)
        )
        return command

    def resolve_command(self, ctx: click.Context, args: list[str]) -> Any:
        if args[0] not in MODULES and not ctx.resilient_parsing:
            from difflib import get_close_matches

            if close := get_close_matches(args[0], MODULES, n=1):
                ctx.fail(f"No such command {args[0]!r}. Did you mean {close[0]!r}?")
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, commands in SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(name.ljust(11), summary) for name, (_, summary) in commands.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click ends quietly, as `tollgate logs | head` needs.
        except (TollgateError, OSError, UnicodeEncodeError) as error:
            from tollgate.cli.output import one_line

            raise click.ClickException(one_line(error)) from None


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "show_default": True})
@click.version_option(package_name="tollgate")
def main() -> None:
    """A merge gate: main only ever holds trees that were tested."""
    # Someone's title must not break `status` on a terminal that lacks its characters.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="replace")
