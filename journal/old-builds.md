# Which builds run beside each other

**Problem.** Fifty lines in 30 files tested a feature level or a build, so that the builds of levels 3 and 4 could run beside new
ones. Two of them, `Deputy` and `Handoff.mayBeHandedBack`, compared build ids, and so would have acted in every future upgrade.

**Choice.** A rolling upgrade starts from level 5. Older disks still open, once every node is started with this build, and the
realm then raises itself to level 5. The fold keeps its old rules, since old logs must replay as they were first folded.

| Where to refuse | Verdict |
|---|---|
| The peer handshake's versions | Cannot work. The first plan was to raise them, but all three releases say 1 to 1, so that would shut out level 5 too |
| A new node says "level 5" in its envelopes, so that old nodes end | One node started by mistake would stop a whole healthy cluster |
| The node that is starting ends, and names the step. An admitted one ignores the old peer | Kept. The catalog's `max_feature_level` and the hello already tell the builds apart |

The commands go by the admin API's `Baton-Census` header, which only builds of level 5 and later send.

**What stays for level 5.** That header, the signpost's refusal byte and `NodeState.branches`, as builds of level 5 look for them.

**Tests.** `UpgradeStoriesTest.aNodeStartedAmongBuildsThatAreTooOld…` and `aRealmThatIsStartedWholeOnOldDisks…`,
`OperatingTest.aNodeWhoseBuildIsTooOldIsAskedNothing`, and `FixtureIT`.
