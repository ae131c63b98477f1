# Five smaller faults of the dashboard

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A child's page advised a retry that the gate refuses. `/gates/nope/` was raw JSON. Marks such as "urgent" were cut off. A build's panel changed out of view. The quarantine's dialog sent a blank name, and replaced an entry without a word.

**Cause.** The advice overlooked a parent that was withdrawn after it had failed. Only the front showed errors as pages. A cell clipped its marks with its text. Nothing scrolled, and the dialog had no pattern for the name.

**Fix.** The advice names that parent, a lone coordinator shows the page, marks keep their room, and the panel scrolls into view. The dialog refuses a blank name, and always says that it replaces an earlier entry. It does not check for one.

**Test.** Six tests in `tests/dashboard/test_true_pages.py` and `test_overturns.py`, in Chromium.

**Cost.** None.
