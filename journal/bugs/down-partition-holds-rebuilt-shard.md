# A partition that is down holds up a rebuilt group shard

**Found by** a model's reading of `CommitCollector`.

**How it shows.** Until that partition answers, the shard's groups get a retriable error for all their offsets.

**Cause.** A commit counts only under its group's latest creation id, and any partition may be the only one that knows of it.

**Open.** No fix was built. Serving the other partitions meanwhile fails on paper: it can give a deleted group's offsets, and a commit under the wrong id voids those that
turn up later, so their consumers skip. `recover` brings every partition back, so this takes a further fault.

**Test.** `RebuiltShardTest.theOffsetsOfOtherPartitionsCanBeReadMeanwhile`, which is expected to fail.
