# Two nodes swapped IP addresses, and their cluster stayed down

**Found by** a model tester, with names in a hosts file.

**Cause.** A link kept its connection for as long as TCP did. The third node dialled from its cache of names, and reached the wrong node.
That one took the envelopes for heartbeats and said that it heard their sender, so the sender called both links up.

**Fix.** An envelope names the node that it is for, and any other ignores it. A connection on which a known node has been greeted for
4 s is replaced (`PeerNetwork`), which also frees a node behind a proxy that has lost its far end. Names are cached for 2 s.

**What failed.** The first fix only replaced connections, and changed nothing here: the sender never greeted, as its link seemed up.
Closing before dialling was not tried, since a paused node would take that close for a crash when it wakes.

**The same kind.** Peers, signposts and commands took only the first address of a name. Each now tries all. The JDK's HTTPS client
cannot be given an address, so `PinnedTlsSockets` connects for it, and the certificate is still checked against the name.

**Tests.** `PeersTest`, `PeerTransportTest.aConnectionToTheWrongNodeIsReplacedThoughItStaysOpen`, and `everyAddressOfANameIsTried` in three classes.
