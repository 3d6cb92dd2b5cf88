# `oauth.ca.file` was read only at the start

**Found by** a model tester of the operator's tools, by reading. The test below confirmed it on a running node.

**How it showed.** With the issuer's new CA in the file, the node still could not fetch its keys, and closed every login by token. A node that had the keys already would have done so a day later.

**Cause.** `JwtVerifier` made its socket factory once. All other certificate files of a node are watched.

**Fix.** This one is watched too (`IssuerTrust`), and each fetch uses the latest reading. The cached keys stay, so a change during an outage of the issuer shuts nobody out.

**Cost.** One more small file is read twice a second.

**Test.** `OAuthTest.aRunningNodeTakesUpTheIssuersNewAuthority`.
