"""What a try may have of the machine that it runs on. Nobody has reviewed its code."""

from msgspec import Struct


class Confinement(Struct, frozen=True, kw_only=True, omit_defaults=True):
    # The secret variables, listed paths and ports of the machine that the operator has named for tries.
    secrets: tuple[str, ...] = ()
    show: tuple[str, ...] = ()
    ports: tuple[int, ...] = ()
    # The variables that any job lists as secret.
    listed: tuple[str, ...] = ()
    # The job's command is in the repository, so nothing that it spells out is secret from an author.
    is_command_public: bool = False
