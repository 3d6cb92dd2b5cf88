# A waiting `decommission` overrode another operator's `undrain`

**Found by** a model developer, by reading.

**How it showed.** `undrain` said that the node was in service. Within 200 ms it was leaving again, and was then removed for good.

**Cause.** The command repeated one request, which both began a decommission and finished it.

**Fix.** The request takes a `step`. The command sends `begin` until that is stored, and then only `finish`, which is refused
once the nodes are no longer leaving.

**What remains.** A request with no step does both, as before. So does the command if the node that it asks runs an earlier release.

**Test.** `BusyCatalogStoriesTest.anUndrainCallsOffADecommissionThatIsStillAskedFor`, and `DecommissionIT` for the command.
