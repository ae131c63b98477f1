# A held withdrawal of an unknown id was dropped, or hit a later change

**Found by** an independent, model-run tester. No release has it.

**How it showed.** A store went back to just before an approval, and started with the origin down. The gate promised to withdraw that change, and landed it. In another run a backup held a mistyped withdrawal, and a restore applied it to a later change with that id.

**Cause.** The order was carried out before the pins were adopted, and it applied to whatever had its id.

**Fix.** It waits until the pins are adopted. It is dropped if the id was pinned in the order's own epoch or a later one (`HeldOrders.drop_premature`).

In the same window, a read of the acknowledged change could get 404. A leader that has seen a pin which its store lacks now answers only once it has adopted it.

**Cost.** If the origin then takes no pushes, that leader answers with 503 until it does.

**Tests.** `test_a_leader_that_has_yet_to_adopt_a_pin_does_not_deny_its_change`, `test_a_withdrawal_of_a_change_that_only_a_pin_tells_of` and `test_a_backups_withdrawal_of_an_unused_id_spares_a_later_change`.

**A restored store.** The later change was still withdrawn if the order was given to a store that had just been restored, whose epochs say nothing of the pins'. The gate now never gives an id that a held withdrawal has named (`coordinator/landing/barred_ids.py`). That costs a gap in the ids, and one more read at the start of a term.

**Still open.** That store may be backed up and given up, while another copy gives the id (`test_also_if_another_copy_of_the_store_gave_that_id`). The other copy can't know of the order. The backup and the origin are then the same as if the approval had come first and the withdrawal was meant, but for the times on two machines. To go by those would land a withdrawn change whenever a clock is wrong, so the withdrawal stands. Asking an admin where the times disagree has not been tried.

Release 0.7.0 replaced the guesses in this fix by [showing such an order to an admin](../confirmed-restores.md).
