# With one link to the controller down, a restarted node never served

**Found by** a model tester that ran the open leads.

**How it showed.** The node stayed `starting` for as long as the link was cut, as it could not register with control.

**Cause, fix and cost** are those of [the lease that one link ended](one-link-lapses-leader.md).

**Test.** The restart in `CatalogStoriesTest.aNodeThatIsCutFromTheLeaderStillConfirmsAndChangesTheCatalog`.
