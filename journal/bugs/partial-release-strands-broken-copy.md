# A copy that broke after part of its topic was released blocked `retire` for good

**Found by** a model's audit of the defaults.

**Cause.** A topic is copied afresh only whole. But a wave with `--share` and no `--hold`, or a cancelled one, released the partitions that it had moved.

**Fix.** A topic is released only once all of it is on Baton. Until then its partitions count as held, and `move release` refuses a share.

**Cost.** Such a wave frees no disk on Kafka, and has the limits of a hold.

**What remains.** A topic that Kafka creates once the groups have moved cannot be copied afresh, as their commits lie in it. After an unclean election, no command exports the records that only Baton has. Neither was tried.

**Tests.** `KafkaMoveTest.aTopicThatAShareOrACancelHasSplitStaysHeld`, and `AdoptionStoriesTest.onlyWholeTopicsAreReleasedAndThenNoWayBackIsShown`.
