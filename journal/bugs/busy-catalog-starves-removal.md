# Steady creation of topics starved `decommission` and `retire`

**Found by** a model developer, by reading, and then shown in the simulator.

**How it showed.** While two clients created topics one after another, each try of `decommission` ended with "the catalog changed during the
check". `retire` did not get so far: some new partition had always yet to record the move. On real nodes, with 15 topics a second, `retire` failed and `decommission` still got through.

**Cause.** The fold takes a removal only at the very version of the catalog that was checked. And both checks counted partitions that were
created while they ran.

**Fix.** A check names its subjects: the nodes, duties and move, and first legs on what is to go (`RecentChanges.checked`). If none has
changed since, or is about to, the catalog's leader renews the check for the version that the entry will have (`CatalogService`). The fold is
unchanged, so a miscount only costs a try. Partitions that are newer than the check are left to this rule, and `retire` gives the others
up to 1.25 s to record the move.

**What remains.** A leader of an earlier release renews nothing.

**Tests.** `BusyCatalogStoriesTest` and `RecentChangesTest`.
