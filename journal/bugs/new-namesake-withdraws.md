# A signed-in person withdrew a namesake's change

**Found by** an independent, model-run tester.

**How it showed.** The commit was by `Alex <a.jones@example.com>`, and someone else whose login was `alex` withdrew it.

**Cause.** A person's ids were compared with the change's author, which is usually git's display name.

**Fix.** The author counts only if it is an address.

**Test.** `test_a_display_name_makes_nobody_an_owner`.

**Cost.** A pull request's author is known by the commit's address, and no longer by their login on the forge. They can still `/cancel`.
