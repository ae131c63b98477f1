# Commit dates out of order gave wrong answers about ancestry

Found by four independent, model-run testers.

**How it showed.** A commit from a fast clock merged twice. A squash got another person's name. Approvals and reverts were refused for reasons that were false.

**Cause.** `git rev-list A ^B` stops early by dates, and six places took it as exact.

**Fix.** `git/mirror/ancestry.py` asks every such question, with `--topo-order` and a commit graph. That this is exact comes from an outside review. The graph is written before the first walk, is checked at each start, and holds only topological levels, which no date can upset.

**Test.** `tests/git/test_dates.py`, which passed on git 2.39.5 and 2.56.0.

**Cost.** A new mirror writes its graph before its first walk. Not measured on a large repository.
