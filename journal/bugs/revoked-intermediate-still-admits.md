# The clients of a revoked intermediate CA stayed in

**Found by** a model tester of the operator's tools.

**How it showed.** `client.ca.file` held an intermediate and its root, and the root's list revoked the intermediate. A client that sent
its chain was closed. The same client, sending only its own certificate, kept writing on old and new connections.

**Cause.** Every certificate in the file was a trust anchor, and only those that a client sent were looked up in the lists.

**Fix.** `ClientTrust` leaves revoked authorities out of the anchors, and then each whose signers in the file are all left out. Signers are told by
their signatures, as a successor often has the same name. To drop all that a revoked key has signed would be wrong: a root would fall with its own cross-certificate.

**Cost.** A few signature checks when the files change. A list has only serials, so a revoked CA that is neither in the file nor sent by the client cannot be recognised.

**Test.** `ClientTrustTest`.
