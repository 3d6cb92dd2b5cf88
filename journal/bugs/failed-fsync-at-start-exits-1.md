# A failed fsync during a start exited with 1

**Found by** the model tester whose part was storage. With one `fdatasync` made to fail, the node exited with 1, which
the shipped unit restarts at once, and not with 70.

**Cause.** Every `IOException` of a start was reported as a wrong setting.

**Fix.** A failed read, write, sync or change of a file is a `DiskFailedException`, which halts the node at a start as
it does later.

**Cost.** A node whose start fails on a full disk now stays stopped too, until an operator starts it.

**Test.** `RunningNodeTest.aWriteThatFailsDuringAStartIsFatalAsAnyOther`.
