# With the default admin address, `abandon` took a running cluster for stopped

**Found by** a model tester (review of the changes to recovery).

**How it showed.** Both clusters then acknowledged writes, and nobody had given `--stopped`.

**Cause.** Every node advertised 127.0.0.1:9292. The command reached the survivor there, and took another node's answer for proof.

**Fix.** A loopback address proves something only if the node's peer address is this machine's too.

**Test.** `OperatingTest.soDoesOneOnAnotherMachineWhoseAdminAddressIsItsLoopback`.

**The same in `recover`.** It compared only admin addresses to find a replaced node's former process. With a loopback one it now compares the peer hosts too (`FormerProcess`),
and the catalog remembers those: `RecoveryStoriesTest.andOneThatHasTheDefaultAdminAddressOnBothMachines`.
