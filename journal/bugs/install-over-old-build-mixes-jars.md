# The manual's install command mixed two builds' jars

**Found by** a model tester (the manual's procedures).

**How it showed.** Unpacked over the old build, the new one halted with `NoSuchMethodError`, and so did the old one afterwards.

**Cause.** Jars have versions in their names, and the launcher and the build's id took all of `lib/`.

**Fix.** The launcher names jars without versions, which a later build replaces, and the manifest of `baton-cli.jar` names the rest. The manual gives
each build a folder, and a link. That matters for the way back, as an earlier release's launcher still takes every jar.

**Test.** `CacheIT.theJarsThatAnEarlierBuildLeftInItsFolderPlayNoPart`.
