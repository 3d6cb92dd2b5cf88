# A stranded consumer gets deleted records

**Open. Found by** a model tester of reads.

**How it showed.** In a held move, a Java consumer that could not reach the target got records after their DeleteRecords was answered, in 2 of 4 runs. Raw fetches at a follower did so after 74 of 80 deletions, for up to 0.3 s, and for 1.8 s in a cut.
A cut-off former leader also served raw fetches for 30 ms as it was healed, 4 s after the answer.

**Cause.** `FetchRouting.shouldRead` asks for a lease only if the fetch has a zone. A forwarded fetch is served from the local replica with none, so `OtherReaders` does not wait for that node.

**Fix left to try.** Require a `FollowerLease` whenever a replica serves a partition that is led elsewhere.

**Test.** `RejoinTest.aForwardedFetchGetsNoRecordThatItsLeaderHasDeleted` shows it.
