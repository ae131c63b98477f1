"""Every mutation, with the tests that should notice it."""

from tests.mutations import (
    appeals,
    checkout,
    coordinator,
    core,
    early_verdicts,
    existing_ci,
    forge,
    forge_checks,
    gates,
    host,
    isolation,
    ladders,
    leaders,
    merging,
    moved_rows,
    outages,
    partners,
    people,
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
        gates,
        existing_ci,
        partners,
        people,
        tools,
        verdicts,
        merging,
        moved_rows,
        leaders,
        early_verdicts,
        ladders,
        appeals,
        outages,
    )
    for mutation, suites in listed.MUTATIONS.items()
}
