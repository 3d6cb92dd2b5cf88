# A relay kept an assignment for ever

**Found by** `RelayStoriesTest.aStormLeavesExactlyOneTree`, whose seed 1 took another course after unrelated changes.

**How it showed.** One node was sent each change of the catalog twice. No answer was wrong.

**Cause.** A giver emptied a relay's assignment and dropped its feed in the same turn. The first step only marked the
feed to be told, and the second saw an empty assignment and withdrew nothing. The first guess, a lost report of an
unreached node, was wrong.

**Fix.** A feed that has ever had an assignment ends with a withdrawal. It costs one small message.

**Test.** The story that found it.
