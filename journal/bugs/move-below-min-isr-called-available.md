# A move to a small cluster stopped writes, and `status` called nothing unavailable

**Found by** a model tester.

**How it showed.** A topic with `min.insync.replicas=3` moved to two nodes, with `--accept replication`. Every write with
`acks=all` was then refused. The plan had spoken only of lost replicas, and `status` called the partition degraded.

**Cause.** `status` looked for members that were missing, and here none was. The plan did not read that config.

**Fix.** A partition with fewer members than its minimum is unavailable, with a remedy. The plan says that writes would
stop, and names a topic. The operator may still accept that.

**Test.** `MinInSyncStoriesTest.aMoveToAClusterThatIsTooSmallForItSaysThatWritesStop`, which failed before. The tester's
script now passes.
