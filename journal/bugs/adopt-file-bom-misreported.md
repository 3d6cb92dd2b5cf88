# A byte order mark hid the first setting of an adoption's file

**Found by** a model tester of the operator's tools.

**How it showed.** `--adopt` said that a valid `bootstrap.servers` was no list of addresses. Any other first setting, such as `super.users`, was ignored.

**Cause.** The file was read with Kafka's `Utils.loadProps`, as Latin-1. The bench had a third reader of its own.

**Fix.** All read through `SmallFiles`, which has a module of its own for that. It takes UTF-8, and names any other encoding as the cause.

**Tests.** `SmallFilesTest`, and `SettingsWatchTest.aFileFromWindowsLosesNoSetting`.
