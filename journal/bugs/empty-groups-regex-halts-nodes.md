# A regular expression within all limits halted most nodes

**Found by** a model tester (limits and guards).

**How it showed.** A subscription with 12,000 `()` overflowed its coordinator's stack, and then its successor's.

**Cause.** RE2/J's matcher recurses for every step that consumes no character. [The first fix](regex-halts-every-node.md) counted only alternatives
and optional repeats. The new test also overflowed with 1,000 `(t?)*`, which had been written as an affordable case.

**Fix.** `RegexCost` also counts the ends of groups, anchors and repeats of zero.

**Cost.** An expression with over 2,000 of these together is refused, such as 700 alternatives that are each in brackets.

**Test.** `CostlyRequestTest.costlyRegexes`. `affordableRegexes` runs the deepest that the limit admits.
