# Disks that ran low together piled their leaders on the last

**Found on** real machines, in `tenth` at 150,000 a second. Six even disks passed the low mark within two seconds. Each handed all of its leads to members
that were not low yet, so one node led 978 partitions in place of 405, and three led under 70. Writes waited 5.5 s.

**Fix.** A leader whose disk is low, but not full, hands over only to a member that is not filling up (`FullDisks.relieves`). A full one takes any member with more room, as before.

**Cost.** Where all members are filling up, a leader stays until its disk is full. It then refuses records for the moment of its handoff, and producers retry.

**Test.** `FullDiskStoriesTest.aLowDiskHandsOverOnlyToOneThatIsNotFillingUp`.
