"""Every mutation, with the tests that should notice it."""

from tests.mutations import checkout, core, forge, isolation, pool, store

MUTATIONS = {
    mutation: suites
    for listed in (core, store, pool, checkout, isolation, forge)
    for mutation, suites in listed.MUTATIONS.items()
}
