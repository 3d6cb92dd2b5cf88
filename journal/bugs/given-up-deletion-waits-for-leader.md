# A `DeleteRecords` could be sent after its client had given up

**Found by** a model that read the admin calls. It was not shown on real processes.

**How it showed.** A deletion that waited up to 2 s for its partition's leader was made even if its client had hung up meanwhile, and perhaps changed the topic's policy.

**Cause.** Every other admin change names its sender to `Calls`, which asks it before each try. This one asked once, and only for a deletion up to the end.

**Fix.** It names its sender too, which replaces that check. It costs nothing.

**Test.** `LateChangesTest.norIfItHangsUpWhileThePartitionHasNoLeader`, on a fake core.
