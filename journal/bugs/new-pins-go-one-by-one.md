# After a few refused pushes, missing pins went one to a push

**Found by** an independent, model-run tester of the operator's tools. It was a regression of the fix that makes a failing push of pins smaller, and was never released.

**How it showed.** A dry run with 40 queued changes went live at 12 pushes a minute, and the host refused the pins six times. Nothing had landed 90 s after the host recovered.

**Cause.** Each failure halved the next push, and no success made it larger. Putting back lost merges had the same mistake.

**Fix.** A good push of pins doubles the next one. The same rule for lost merges [was undone](new-lost-ref-never-finishes.md).

**Test.** `test_pushes_of_lost_pins_grow_again_once_the_host_takes_them` fails without the fix. The tester's case now holds.

**Cost.** If the host has a firm limit on a push's size, every second push fails until the work is done.
