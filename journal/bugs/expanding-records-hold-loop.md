# Records that expand to the limit held a client loop

**Found by** a model's [trials of hostile requests](../revocation.md).

**How it showed.** Each request whose records came to 128 MiB held up all other connections of its loop for about 0.3 s.

**Cause.** The loop expanded and checked every record as it read the request.

**Fix.** It gives up after 16 MiB. Another thread then checks the request, once it is authorized, while that connection's later requests wait (`RequestCheck`).

**Cost.** Those first 16 MiB are expanded twice, and all such requests of a node share one thread, whose time no `request_percentage` counts.

**Test.** `MisbehaviourTest.theyAreExpandedOffTheLoopAndKeepTheirPlace`. The wait was not measured again.
