# Status said that all was well while a member lagged

**Found by** a model tester.

**How it showed.** A follower behind a narrow link ended with 183 MB of 842. For the whole minute `baton status` said "0 degraded", which alerts, `move release` and upgrades go by. Release 0.9.0 did so too.

**Cause.** The status looked only at routes and links, and a member that lags changes neither.

**Fix.** A partition is degraded while a member is out of sync by the reports that Metadata goes by (`NodeLoads`). That is some 10 s after it began to lag. While a handoff still copies history, the partition counts as moving, as before.

**Test.** `CreditStoriesTest.aMemberThatLagsDelaysNoWriteAndIsShownOutOfSyncUntilItHasCaughtUp`.
