# A rack in a leader hint stalled Java consumers in an upgrade

**Found by** a model that read the waits of a passing run of `scripts/clients short`.

**How it showed.** Three classic Java 4.4 consumers got nothing from some partitions for 23 to 50 s. They logged "invalid full fetch response" over 400,000 times.

**Cause.** [Metadata told them no racks](move-rebalances-rack-consumers.md), but a consumer without `client.rack` still got racks in its hints, and so knew one node in two forms.
Its log fits two fetches in flight through one session, each judged by the other's partitions. That step was not traced in the client.

**Fix.** No Java consumer gets endpoints in its hints once racks may be left out. One run of the Java 4.4 clients alone then had no such message, and no wait in the upgrade over 1 s.

**Test.** `ZoneReadsTest.aMoveChangesNoRackThatAJavaConsumerKnows`, with no rack.
