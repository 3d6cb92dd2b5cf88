# An admin client that hung up could halt its node

**Found by** a model tester of the changes that bind requests to their senders, from one error in the logs of a run whose
clients gave up at random. No release had it.

**How it showed.** Clients sent IncrementalAlterConfigs and closed before the answer, while others produced. Within
seconds a node halted on `getsockopt() failed: Socket operation on non-socket`.

**Cause.** Before a change is sent, [the kernel is asked](late-topic-deletion.md) whether its client is still there.
The socket may be closed by then, and its number taken by a file. Netty reports that with an unchecked exception, which
reached the core.

**Fix.** That exception too means that the client has gone. It has no cost.

**Test.** `ClientSocketTest.aSocketWhoseNumberAFileHasTakenIsNotEstablished`.
