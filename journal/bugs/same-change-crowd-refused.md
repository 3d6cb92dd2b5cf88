# Clients that asked for the same change at once were refused

**Found by** a model tester of the [order of changes](acknowledged-config-comes-back.md). No release had it.

**How it showed.** 1,500 connections set the same `retention.ms` of one topic. On busy cores 414 got `REQUEST_TIMED_OUT`,
after 20 s. The last release took them all in 0.4 s. Creations of one topic did the same in the simulator.

**Cause.** A change is refused if its subject has changed since its node looked, and is then sent again, 1,000 times at
most. So each round trip let in one change, and sent all the others back.

**Fix.** A change cannot undo one with the same effect, so only changes with another effect keep it out. The effect is
a digest of the change without its id and version, and for a creation only of its name, as the fold refuses the second.

**Cost.** Each node hashes each change. Different changes of one subject still go one at a time.

**Test.** `CatalogStoriesTest.aCrowdThatAsksForTheSameChangeIsAnsweredTogether`.
