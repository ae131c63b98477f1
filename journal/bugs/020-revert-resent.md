# A revert that was resent and then withdrawn landed

Found by an independent, model-run tester of the clients.

**How it showed.** A frozen standby held the first copy of a request. The second made a revert, which was withdrawn. The standby woke, and the first copy made another, which landed.

**Cause.** Any request that found the last revert ended was taken for a new attempt.

**Fix.** After a revert has ended, only a request that names it in `replaces` makes another. The command reads the last revert first. A key would not have done: two runs of the command have two keys, and a client of 0.3.0 sends none.

**Test.** `test_asking_twice_makes_one_revert_and_a_withdrawn_one_can_be_made_again` in `tests/coordinator/test_revert.py`.

**Cost.** One more request in the command. A program that reverts again after a failed or withdrawn revert gets 409 until it sends `replaces`.
