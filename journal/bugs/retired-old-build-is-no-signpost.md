# `retire` called nodes of 0.1.0 signposts

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** It said that the old nodes pass connections on. They had closed their Kafka ports.

**Cause.** The text was fixed.

**Fix.** It looks at the nodes' builds, and names those that close their ports, before the retirement and after it. A
released build cannot be made to do otherwise.

**Cost.** None.

**Test.** `OperatingTest.retireDoesNotCallNodesOfTheFirstReleaseSignposts`.
