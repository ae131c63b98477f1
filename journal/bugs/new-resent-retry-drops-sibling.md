# A retry that was sent again left a failed sibling out

**Found by** an independent, model-run tester of the clients.

**How it showed.** Two children had failed with their parent. `tollgate retry CHILD` queues all three, parent first. If the leader died after the parent, the command sent its request again, queued only that child, and exited 0.
With no fault, a repeat of the request listed one change where the first answer had three.

**Cause.** The repeat found the parent queued, so it did not choose it, and never looked at its other children.

**Fix.** A parent that an earlier copy of the request made is chosen again, as such a child already was.

**Test.** `test_a_retry_of_a_child_that_is_sent_again_still_brings_its_sibling`.

**Cost.** At most one more read of the history for each parent that needs no retry.

**Failed attempts.** The first draft read each parent once for every child, which is the square of a stack's depth.
The first fix then walked on from the parent's new approval, which forgets a grandparent once that has merged. An independent, model-run tester of it showed that a cousin was still left out.
The walk now follows the old approvals (`test_and_its_cousin_once_their_root_has_merged`).

**A second bug.** Another such tester showed that a repeat also took children that were approved after the first request, once their parent had failed again. Since 0.5.0 a repeat leaves out any child that is newer than the
first change that the request made, or that needs a change which it answered with. The second condition is for a request that found its commit already queued, and so made nothing. The test is `test_a_retry_that_is_sent_again_brings_no_later_child`.
