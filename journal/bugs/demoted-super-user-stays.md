# A super user that Kafka had demoted stayed one on Baton

**Found by** a model tester (the operator's tools).

**How it showed.** It was taken out of `super.users` on the brokers and in the adoption's file, and still added ACLs through a node.

**Cause.** The catalog's copy of that line overrode the file's.

**Fix.** A node whose file has that line without a user takes the user out of the catalog's. Adding one still takes `baton init --adopt`, so files
that differ cannot undo each other.

**Test.** `SettingsWatchTest.theFileTakesSuperUsersAwayAndAddsNone`.
