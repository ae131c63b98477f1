# A held withdrawal of an unknown id was dropped, or hit a later change

**Found by** an independent, model-run tester. No release has it.

**How it showed.** A store went back to just before an approval, and started with the origin down. The gate promised to withdraw that change, and landed it. In another run a backup held a mistyped withdrawal, and a restore applied it to a later change with that id.

**Cause.** The order was carried out before the pins were adopted, and it applied to whatever had its id.

**Fix.** It waits until the pins are adopted. It is dropped if the id was pinned in the order's own epoch or a later one (`HeldOrders.drop_premature`).

In the same window, a read of the acknowledged change could get 404. A leader that has seen a pin which its store lacks now answers only once it has adopted it.

**Cost.** If the origin then takes no pushes, that leader answers with 503 until it does.

**Tests.** `test_a_leader_that_has_yet_to_adopt_a_pin_does_not_deny_its_change`, `test_a_withdrawal_of_a_change_that_only_a_pin_tells_of` and `test_a_backups_withdrawal_of_an_unused_id_spares_a_later_change`.

**Still open.** The later change is still withdrawn if the order was given to a store that had just been restored, which the last test shows as an expected failure. That store's epochs may be lower than those of earlier pins, so dropping its orders could land a withdrawn change. By the code, the same holds if the backup is put back by hand, since its last epoch is then unknown. Comparing the times of the order and the pin has not been tried.
