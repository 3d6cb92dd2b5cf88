# A file with no login kept a demoted super user

**Found by** a model tester (adoption).

**How it showed.** The adoption's file had only the addresses and `super.users`. A user that was taken out of that line still added ACLs through a node.

**Cause.** The file's path was stored only if it had other properties, so no node read it again.

**Fix.** The path is stored also if the file has `super.users`.

**Cost.** Every node needs a copy of such a file, as the manual has always asked. An adoption that an older release began with one has no path until `baton init --adopt` is repeated.

**Test.** `SettingsWatchTest.aFileWithNoLoginTakesSuperUsersAwayToo`.
