# A story of leases lost the answers that it waited for

**Found by** `LeaseStoriesTest.aPartitionThatAnswersFromAnotherClusterIsNoProofThatThisOneIsInUse`, which got no reply once schedules had shifted.

**Cause.** The test's. It dropped every envelope with a route for one node. Each loss reset the link, and each reset sent the routes again.
An answer that shared such an envelope was lost, and its retries stayed in step with the resets. Of 14 seeds, 3 got no reply on 7a67c960, and 5 on 277eb61a.

**Fix.** The story blanks only the news. It demands `NOT_YET` to all 20 tries, where one refusal of any kind was enough. All 14 seeds give that.

**Left.** A call's 2 s count only while it is held. One whose answer is lost at every try was still being retried after 30 s.
