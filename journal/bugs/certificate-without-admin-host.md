# Certificate checks skipped the admin host

**Found by** a model tester, by reading.

**How it showed.** `node --check` passed a certificate that did not name the host of `admin.advertise`, and a running node took one up as a renewal.
Operators who dial that address could then not connect.

**Cause.** Only the hosts of the Kafka and peer ports were checked.

**Fix.** `--check` wants all three, and a renewal cannot drop the admin host. A start only logs its absence: earlier releases ran with such a
certificate, for operators who dial another name, and a refusal would halt their upgrade.

**Tests.** `NodeSecurityTest`, and `CertificatesTest.aRenewalMayNotDropAHostThatIsToBeKept`.
