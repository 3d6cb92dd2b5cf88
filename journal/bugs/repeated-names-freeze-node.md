# A request that repeats one name froze a node for minutes

**Found by** `HeavyLoadIT`, in its first run.

**How it showed.** A node stood still for six minutes. Sent alone, a JoinGroup, CreateTopics, CreatePartitions,
AlterConfigs, IncrementalAlterConfigs, OffsetForLeaderEpoch or DescribeLogDirs of about 200 kB had no answer within 5 s.
A ListGroups with 7 MB of filters held the protocol loop for over a second.

**Cause.** Kafka's message classes keep some arrays in hash tables with linear probing. Such a table grows by removing
each element, and each removal places the rest of its run again. So growing takes the cube of the number of equal keys.
Answers have the same tables, in which all topics that are refused by id have one key. A ListGroups is sent whole to
each of the 32 shards.

**Fix.** Before Kafka's classes read one of the eleven requests with such a table, `RepeatedKeys` walks its schema, and
closes the connection at over 100 repeats in one array. Answers that can have nameless topics get a table that need not
grow, and an id counts as a name towards the limit on fields. A ListGroups may have 64 KiB.

**Not covered.** Different names that are crafted to have neighbouring hashes can still make a long run.

**Cost.** Those requests are read twice.

**Tests.** `RequestReaderTest.anArrayThatKafkaKeepsInATableMayRepeatItselfOnlySoOften` and `HeavyLoadIT`.
