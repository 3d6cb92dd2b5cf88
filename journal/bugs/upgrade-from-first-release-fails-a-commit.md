# An upgrade from 0.1.0 can fail one asynchronous commit

**Found by** `scripts/upgrade-test` from `0c5a07c`. It is open.

**How it showed.** Three of four runs each had one retriable error of `commitAsync`, and lost nothing. Two
runs between two builds of this release had none.

| Error | Cause |
|---|---|
| A disconnect | A draining node of 0.1.0 closed the connection under the commit. That is the old build's doing |
| `NOT_COORDINATOR` | A node of 0.1.0 forwarded the first commit of a new connection. It does not say which commits it knew of by then, so the coordinator cannot tell this one from a late one |
| `COORDINATOR_LOAD_IN_PROGRESS` | Not reproduced. It came a second after the last node had restarted. The likely cause is the same fence, on a quiet partition whose last commit came by another connection |

**Wrong guess.** That the renewal of a restarted node fails commits. In the simulator, 48 clients committed 50 times a
second through 30 such restarts, and none was refused for that.

**Why it is left.** The only other evidence is the old node's wall clock, and trusting that is how 0.1.0 lets late commits
replace newer ones. Taking any higher offset is unsound too: it may be a late commit from before a seek back.

**Test.** `FirstReleaseForwardingTest`, expected to fail.
