# Pages and dialogs named no gate

**Found by** an independent, model-run tester.

**How it showed.** With two repositories on `main`, nothing said whose change 2 a dialog meant.

**Cause.** The default gate went by its branch, and dialogs by nothing.

**Fix.** Among several gates, the header and every dialog give the gate's name.

**Test.** `tests/dashboard/test_gates_page.py`.

**Cost.** None.
