# ACLs by host saw a signpost's address, and not its client's

**Found by** a model's reading of the manual, which gave it as a limit.

**How it showed.** A client that a host rule kept out could come in through a signpost or a retired node, with the rights
of that machine's address.

**Cause.** A signpost passes bytes on unread, and told the node nothing.

**Fix.** It first sends the client's address, outside TLS, and the node echoes it (`Introduction`). A signpost holds no
secret, so the claim cannot be trusted. A connection therefore has only the rights that both the claimed address and the
real one give it, and a false claim gains nothing. A node of an earlier release closes on these bytes. It is dialled with
none once a second try has shown that it does admit connections.

**Cost.** A round trip for each connection. With a node of an earlier release: 200 ms, two lines in its log, and no
protection. A signpost of an earlier release gives none either.

**Test.** `RevocationTest.aSignpostsClientHasOnlyTheRightsOfBothAddresses`, and `SignpostTest`.
