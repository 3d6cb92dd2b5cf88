# Behind two signposts, a denied host got in after a network fault

**Found by** the model tester of the operator's tools, on real processes. One signpost pointed to another, which could not reach the nodes for 9 s.
Of 36 connections from a host that an ACL denied, 9 to 13 then wrote. With the fix, none did.

**Cause.** A signpost takes two closes on its [introduction](signpost-hides-address.md) for an earlier release, and dials a third time with none.
The second signpost also closed, once its own dials had timed out.

**Fix.** A signpost that reaches no node answers an introduction with a refusal. The first then tries its next target.

**What failed,** on paper: echoing at once, as the first signpost would no longer pass over a dead end. And never again dialling a target bare once it has
echoed, which would shut out a node that has gone back a release.

**Cost.** Such a signpost waits up to 10 s for a silent client's first bytes before it closes.

**Tests.** `SignpostTest.butTellsAnotherSignpostSo` and `aSignpostThatSaysSoIsPassedOver`.
