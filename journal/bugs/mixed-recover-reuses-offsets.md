# In a realm of mixed builds, a later `recover` gave lost offsets to new records

A model tester found it on real processes. A third recovery was asked through this build, and the best copy, which was
from before the first two, lay on a node of the last release. The list named the next offset as 6 times 10^12. New records
began at 3 times 10^12, where the lost ones had been.

The cause is that of [the same bug in `abandon`](mixed-abandon-leaves-no-gap.md): the best copy's node works out the
gap, by its own release's rule. The rules agree only on the first gap, so beyond that `recover` now changes nothing and
names such nodes. The cost is that the operator must start them with this build.

Test: `RecoveryStoriesTest.anEarlierReleaseIsNotTrustedToPassAnEarlierRecovery`.
