"""Every mutation, with the tests that should notice it."""

from tests.mutations import (
    checkout,
    coordinator,
    core,
    forge,
    host,
    isolation,
    ladders,
    leaders,
    merging,
    partners,
    pool,
    store,
    tools,
    verdicts,
)

MUTATIONS = {
    mutation: suites
    for listed in (
        core,
        coordinator,
        store,
        pool,
        checkout,
        host,
        isolation,
        forge,
        partners,
        tools,
        verdicts,
        merging,
        leaders,
        ladders,
    )
    for mutation, suites in listed.MUTATIONS.items()
}
