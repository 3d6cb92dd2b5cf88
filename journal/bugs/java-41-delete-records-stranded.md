# A Java admin client that purged records was never sent on in a move

**Found by** a model tester that ran the open leads.

**How it showed.** A Java 4.1 client that called `deleteRecords` twice a second held `retire` for 90 s, and then had a call
time out.

**Cause.** From 4.0 the admin client remembers a partition's leader until that one refuses. Baton forwarded every
DeleteRecords, so the client kept coming to the old node.

**Fix.** Such a client gets `NOT_LEADER_OR_FOLLOWER` once the new leader is ready, as for ListOffsets (`Redirects.shed`).
Other clients are still forwarded, as some do not try again.

**Cost.** One more look-up for that client after a change of leader.

**Test.** `LateChangesTest.aJavaClientThatRemembersLeadersIsSentToTheNewOne`.
