# A connection outlived its certificate

**Found by** a model that read the code.

**How it showed.** On three real nodes, a client wrote 4 s after its certificate had expired. Peer connections also ran on past the certificates with which they had begun.

**Cause.** Dates were checked only in the handshake.

**Fix.** The check that closes a revoked client's connection also compares the clock with the chain's next expiry, and then validates the chain again. So a spare certificate that
the path does not need may expire. A peer connection is ended by its listener when either side's certificate expires, and a renewed peer dials again at once. The admin port asks for no client certificate.

**Rejected.** Letting the dialler close too. Its orderly close is what a crash looks like, and nodes whose certificates expire together would all hold elections.

**Cost.** One reading of the clock for each check of a certificate's connection, and one reset of each link at the expiry. A node that was not renewed is now cut off then, and not at its next reconnect.

**Tests.** `ClientCertificateTest.aConnectionEndsWithItsCertificate` and `PeerTlsTest.aConnectionEndsWithEitherCertificateAndShowsNoCrash`.
