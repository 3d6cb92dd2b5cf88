# A change that the network held back undid later ones

**Found by** the fix for [kept admin clients](long-lived-admin-refused.md), which let such resets and deletions of groups through.

**How it showed.** A client's packets were dropped while it sent a change, gave up and closed. Its request then arrived some seconds
before its close. DeleteTopics deleted a recreated topic, DeleteGroups a newer commit, and `move/start` started a move.

**Cause.** A node took an open socket for a waiting client. But TCP delivers the close only after the request, and may lose it again.

**Fix.** The node asks (`Probe`). It sends the first byte of its answer, which is always 0 on the Kafka port and `H` on the admin port,
and makes the change only once the client's kernel has acknowledged that. A closed socket answers with a reset. A living client
notices nothing, so no library has to repeat anything. Resets and deletions of groups are probed only if the fence doubts them.

**What no node can tell.** A proxy that ends TCP acknowledges the byte itself. If it holds back the request and its client's close, every
byte is that of a kept admin client, so a rule that refuses the one refuses the other. The same holds for a client that gives up and
keeps its socket. `LateRequestTest.aDeletionThatAProxyHeldUpSparesNewerCommits` is expected to fail.

**Cost.** A change takes a round trip longer, and the client's delay of acknowledgements, which is up to 40 ms on Linux. One whose client
does not answer in 5 s is refused, and may be sent again. Requests over 64 KiB are not probed.

**Tests.** `LateChangesTest.aChangeIsMadeOnlyOnceItsClientsEndHasAnswered`, `GateTest.aChangeBeginsOnlyOnceItsClientHasTheAnswersFirstByte` and
`LateRequestTest.aResetOrDeletionThatTheNetworkHeldUpSparesNewerCommits`.
