"""Every mutation, with the tests that should notice it."""

from tests.mutations import (
    checkout,
    coordinator,
    core,
    forge,
    forge_checks,
    host,
    isolation,
    ladders,
    leaders,
    merging,
    partners,
    pool,
    pushes,
    signing,
    store,
    tools,
    verdicts,
)

MUTATIONS = {
    mutation: suites
    for listed in (
        core,
        coordinator,
        signing,
        store,
        pool,
        pushes,
        checkout,
        host,
        isolation,
        forge,
        forge_checks,
        partners,
        tools,
        verdicts,
        merging,
        leaders,
        ladders,
    )
    for mutation, suites in listed.MUTATIONS.items()
}
