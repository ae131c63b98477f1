# After a switch from squash to merge, a stacked child lost its edit

Found by four independent, model-run testers.

**How it showed.** A child that deleted its squashed parent's file merged, and the file stayed. A child that edited its parent's line failed as a conflict.

**Cause.** The history of squashes was used only while the method was `squash`.

**Fix.** It is used whenever the fence has one, and merge commits extend it too. A deleted history is linked again under either method.

**Test.** `test_a_child_keeps_its_edits_after_a_switch_to_merge` in `tests/coordinator/test_squashed_work.py`.

**Cost.** After a switch, each landing writes one more small commit under the fence. Not measured.
