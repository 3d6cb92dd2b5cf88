# One regular expression halted one node after another

**Found by** a model tester (limits and guards).

**How it showed.** A subscription to `((t{1000}){1000}){1000}` filled the coordinator's heap, and 8,000 nested brackets
its stack. The client took it to the next coordinator by itself.

**Cause.** RE2/J bounds neither, and Kafka's class compiles on the protocol loop. It also matched all of a group's
expressions against all topics in one turn.

**Fix.** `RegexCost` scans an expression before anything compiles it, and bounds its size with repeats written out, its
depth and its choices. `RegexResolver` takes the place of Kafka's task, and matches a slice in each turn. An expression
that an earlier build stored is never compiled if it is over a limit, and its member is refused.

**Cost.** Such expressions get `INVALID_REGULAR_EXPRESSION`. With many topics, resolving takes more turns.

**Test.** `CostlyRequestTest`: `costlyRegexes`, `affordableRegexes`, and the two after them.

**The script** ends with an error and no verdict: it demands that its consumer still run, and Java's `poll` throws at
the code that the script's own notes expect. With a consumer that catches the exception, no node halts.
