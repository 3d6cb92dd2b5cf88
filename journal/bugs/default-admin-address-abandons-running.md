# With the default admin address, `abandon` took a running cluster for stopped

**Found by** a model tester (review of the changes to recovery).

**How it showed.** Both clusters then acknowledged writes, and nobody had given `--stopped`.

**Cause.** Every node advertised 127.0.0.1:9292. The command reached the survivor there, and took another node's answer for proof.

**Fix.** A loopback address proves something only if the node's peer address is this machine's too.

**Test.** `OperatingTest.soDoesOneOnAnotherMachineWhoseAdminAddressIsItsLoopback`.

**Left, by reading.** `recover` compares admin addresses to find a replaced node's former process, and so may miss one that has the default.
