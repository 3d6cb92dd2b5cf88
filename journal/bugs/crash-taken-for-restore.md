# A crash at a first start could look like a restore

**Found by** a model, by reading. No release had it.

**Cause.** `origin` names its own time of birth. Where a file system gives the last write instead, the file was saved with a wrong time, and
then again with none. After a crash between the two it looked like a copy, so the disk counted as lost.

**Fix.** The draft is checked before it takes the file's name. It costs nothing.

**Test.** `RestoreTest.aCrashWhileTheOriginIsNotedIsNoRestore`.
