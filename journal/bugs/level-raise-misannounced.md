# `recover` announced a raise of the level that did not happen

**Found by** the model tester of the operator's tools, which also read that `abandon` left the warning out of its later lists.

**Cause.** Only the search for a compacted partition's records shows whether they need level 10, and the list comes before that.

**Fix.** Both commands say "may raise", in every list. No test covers these words.
