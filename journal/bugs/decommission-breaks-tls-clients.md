# With TLS, a decommissioned node made new Java clients fail for good

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** 9 of 12 new producers that had its address among theirs failed with `SslAuthenticationException`.

**Cause.** The node passed them on to a peer whose certificate does not name the host that they had dialled, which Java
takes as fatal.

**Fix.** A node with TLS reads the host from the client's first record, and passes the client only to a node whose
certificate names it. Otherwise it closes the connection, so that the client tries its next address, and logs why.

**Cost.** One handshake with each node every 10 s while clients come. Clients that check no names are no longer passed
on either, unless a certificate names the old host.

**Test.** `TlsSignpostTest`.
