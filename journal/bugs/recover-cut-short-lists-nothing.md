# A recovery that was cut short listed nothing

**Found by** the model tester of the operator's tools. After a SIGTERM neither that run nor the next named the partitions.

**Cause.** The command printed in a `finally` block, which a signal skips.

**Fix.** It prints each line before the next round, to standard error with `--json`. `abandon` now also prints what a
later round adds to its list. It costs nothing.

**Test.** `RecoveryIT`, which expects the list on standard error.
