# `User:ANONYMOUS` was not copied as a super user

**Found by** a model tester (the operator's tools).

**How it showed.** After the cut, plaintext clients and Kafka's own followers were refused, and `move back` was stuck.

**Cause.** Only super users with a SCRAM password were copied.

**Fix.** It is copied as an external user.

**Test.** `CatalogDifferencesTest.anonymousIsASuperUserWhileKafkaSaysSo`.

**Not done.** `move status` calls the way back instant without asking whether Kafka's replicas follow.
