# A member that is slow to begin can be given a namesake's start

**Found by** reading [the count of look-ups](go-start-at-end-skips.md). No release had it. It is narrowed, and still open.

**How it showed.** In a unit test only. A Sarama or kafka-go member with a backlog is told that it has no commit, and delays its look-up. A consumer of its client id, outside any group, starts at the end of that partition.
The member is made to rejoin before it has begun, is given that end, and skips its backlog.

**Cause.** Look-ups and fetches name no group, so the two have sent just what one member that starts at the end sends.

**Fix, in part.** A look-up counts only within 5 s of the last member of its client id being told, where it counted for 32 s. Inside that time no request tells the stories apart.
Only giving these libraries no starts would end it. That was rejected, as every such group that starts at the end could then skip at a plain SIGTERM again.

**Cost.** A member of these libraries that waits over 5 s to start at the end has an unknown start, as in 659b7cb5.

**Tests.** `StartingPointTest.aLaterConsumerOfNoGroupDoesNotVouchForOneThatIsSlowToBegin`. `norDoesOneThatStartsJustAsTheMemberIsTold` is expected to fail.
