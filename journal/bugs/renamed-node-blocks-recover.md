# `recover` took a renamed node for its own former process

**Found by** a model tester of the operator's tools. No release had it.

**How it showed.** Nodes went from advertising IP addresses to names, and two later lost their disks. `recover` said that they were only cut off, with `--stopped` too.

**Cause.** The command dialled each former admin address, reached the present process, and judged by its node id alone.

**Fix.** The list says what the successor advertises, and an answer from that one shows the former process to be stopped.

**Test.** `OperatingTest.aNodeThatAnswersAtItsFormerAddressIsNotItsOwnFormerProcess`.
