# A viewer's glob froze or halted nodes

**Found by.** A model tester, whose part was "limits and guards", on real processes.

**How it showed.** `verify --topics '****************x'` kept two protocol loops of three spinning. 20,000 stars halted
them.

**Cause.** Globs became regular expressions, which backtrack, and recurse for each star.

**Fix.** `Glob` finds each literal part once, from left to right. Plain names are looked up. A request has at most 1,000
patterns, and they are tried on the topics in slices.

**Cost.** None.

**Test.** `SelectionTest`, which also compares the matches with a regular expression's.
