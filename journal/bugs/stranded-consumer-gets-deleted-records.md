# A stranded consumer gets deleted records

**Found by** a model tester of reads.

**How it showed.** In a held move, a Java consumer that could not reach the target got records after their DeleteRecords was answered, in 2 of 4 runs. Raw fetches at a follower did so after 74 of 80 deletions, for up to 0.3 s, and for 1.8 s in a cut.
A cut-off former leader also served raw fetches for 30 ms as it was healed, 4 s after the answer.

**Cause.** `FetchRouting.shouldRead` asked for a lease only if the fetch had a zone. Any other was served from the local replica with none, so `OtherReaders` did not wait for that node.

**Fix.** A replica that does not lead gives records only under a `FollowerLease`, to whatever consumer. If it cannot get one, they are read at the leader.

**Cost.** After a change of leader, the first records at the old one wait for a round to the new one's quorum, for 700 ms at most. `DeleteRecords` takes up to 1.4 s while a consumer is forwarded.

**Test.** `RejoinTest.aForwardedFetchGetsNoRecordThatItsLeaderHasDeleted`. Its leader at first deleted without waiting for the leases that it had given, which no fix could pass. It now waits as a real one does, and still fails without the fix.
