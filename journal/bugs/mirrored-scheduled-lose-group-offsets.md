# MirrorMaker carried no group's position for delivered scheduled messages

**Found by** a model tester (connectors).

**How it showed.** All records arrived in the second realm, but the group had no offset there.

**Cause.** A delivered record keeps its header, and [the port gave no offset](past-batch-gets-offset.md) for any batch with one. MirrorMaker needs
offsets to translate positions.

**Fix.** A batch that is stored whole in place gets its offset. Renaming the header at delivery would have broken consumers that read it.

**Cost.** A producer can no longer count on a negative offset for a time that is past. The changelog says so.

**Test.** `ScheduledTest.aBatchThatIsStoredWholeInPlaceGetsItsOffset`.
