# A failover during a commit turned retention off

**Found by** a model tester (transactions with retention).

**How it showed.** After a kill, 22 of 150 partitions kept their expired records, though each had its marker.

**Cause.** Retention stopped its timer behind an open transaction, and waited to be told of the marker. Nobody told it of a marker that the leader had
inherited.

**Fix.** While the oldest chunk is held back, `Retention` looks again every 500 ms. One more notice would have mended this path, and left any other by
which a transaction ends.

**Cost.** Records expire up to 500 ms after the marker, and such a partition has a timer.

**Test.** `OpenTransactionStoriesTest.retentionGoesOnAfterAMarkerThatItsLeaderInherited`.
