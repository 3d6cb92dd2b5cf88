# Revoking one client shut out all of its root's

**Found by** a model tester of the fixes for adoption and security.

**How it showed.** A client had the serial number of its self-signed root, as openssl allows. Its revocation left the node with no authority. No
release had this.

**Cause.** [The fix for intermediates](revoked-intermediate-still-admits.md) looked every authority up in the lists, and a root has its clients'
issuer.

**Fix.** A self-signed certificate is not looked up.

**Test.** `ClientTrustTest.aRootOutlivesAnEntryWithItsOwnSerialNumber`.
