"""The forge that a configuration names."""

import aiohttp

from tollgate.base.config import Config, ForgeSettings
from tollgate.base.errors import TollgateError
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.gitea.forge import GiteaForge
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.app import App
from tollgate.forge.github.forge import GitHubForge
from tollgate.forge.interface import Commits, Forge
from tollgate.forge.jenkins import Jenkins
from tollgate.git.mirror.remote import Credentials
from tollgate.runtime.tokens import Tokens


def settings_of(config: Config) -> ForgeSettings:
    if not config.forge:
        raise TollgateError("the configuration has no [gitea] or [github] table")
    return config.forge


def open_forge(
    config: Config, tokens: Tokens, session: aiohttp.ClientSession, commits: Commits | None = None
) -> Forge:
    """Only a ruling or a history needs `commits`."""
    if config.github:
        return GitHubForge(config, config.github, tokens, GitHubApi(config.github, config.security, session))
    assert config.gitea
    return GiteaForge(config, config.gitea, tokens, session, commits)


def checks_on(
    forge: Forge, config: Config, tokens: Tokens, session: aiohttp.ClientSession
) -> ForgeChecks | None:
    """None unless a team's CI reports its builds to the forge."""
    if not (config.ci and forge.ci_source):
        return None
    jenkins = Jenkins(url, config.security, tokens, session) if (url := config.ci.jenkins_url) else None
    return ForgeChecks(forge.ci_source, config.ci, settings_of(config).sync_seconds, jenkins)


def open_checks(config: Config, tokens: Tokens, session: aiohttp.ClientSession) -> ForgeChecks | None:
    return checks_on(open_forge(config, tokens, session), config, tokens, session) if config.forge else None


def git_credentials(config: Config) -> Credentials | None:
    """Gives git's user and password for the origin, where they don't last."""
    return App(config.github, config.security).for_git if config.github else None
