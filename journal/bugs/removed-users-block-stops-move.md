# A removed user's block stopped a move, with a remedy that failed

**Found by** a model tester of the fixes for adoption and security.

**How it showed.** After `user block` and `user remove`, `move start` was refused. Its first remedy failed, as the target knew no such user.

**Cause.** `BlocksLeftBehind` advised a block for names that `UserBlocks` refuses.

**Fix.** Both ask `Access.knows`. For a removed user the refusal advises `user unblock`, after an ACL that denies the name if it can still log in.

Leaving such names out was the first idea, and is unsafe: a certificate or token needs no user, and has the rights of `User:*`. Only the block keeps it out.

**Cost.** The move still needs that one command.

**Test.** `LeaseStoriesTest.theBlockOfARemovedUserIsGivenARemedyThatWorks`. The case was not repeated on real nodes.
