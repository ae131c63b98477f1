from tests.mutations.catalog import MUTATIONS


def test_each_mutation_matches_its_source_exactly_once():
    assert MUTATIONS
    assert [(each.file, each.name) for each in MUTATIONS if not each.matches()] == []
