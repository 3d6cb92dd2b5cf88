# A second process with a live node's id left the real node cut off

**Found by** the model tester of upgrades.

**How it showed.** A process with node 1002's id and another address ran for 10 s. Afterwards the others kept sending to its address, every partition ran on two members, and all called 1002 serving.

**Cause.** Any `hello` replaced a node's address. The real node sends one only while its link is down, and that never happened: its peers greeted its address as an unmet seed, and it counted those greetings as heartbeats.

**Fix.** A newcomer with the id of a node that is up, at another address, is ignored with a warning. A greeting that is addressed to nobody no longer keeps a link up, so a link whose messages go astray falls, and its `hello` mends the address.

**Cost.** A node that comes back at a new address waits until its earlier run is missed, which takes under a second. A twin that starts while the real node is paused or cut off still takes its place, until it ends.

**Test.** `PeersTest.aSecondProcessWithTheIdOfANodeThatIsUpIsIgnored` and `aNodeThatIsTakenToBeElsewhereCorrectsItsAddress`. Both failed before.
