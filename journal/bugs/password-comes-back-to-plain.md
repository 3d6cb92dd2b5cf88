# Deleting a credential gave PLAIN the replaced password back

**Found by** a model tester of the [fix for PLAIN](old-password-works-with-plain.md).

**How it showed.** `baton user add` stores a password for both SCRAM mechanisms. A new one was set for SCRAM-SHA-512, and
PLAIN refused the old. That credential was then deleted, to shut the user out, and PLAIN took the old password again.

**Cause.** Only the newer credential said that the other was replaced, and that went when it was deleted.

**Fix.** The catalog's leader amends such a deletion, so that it also stores the older credential again with the deleted
one as its `successor`. PLAIN must match both. So it takes neither of two different passwords, and still takes one that
was set for each mechanism in turn. The fold is unchanged.

**Rejected.** Amending it at the port could undo a password that is set at the same time. The leader knows what it has
proposed, and lets changes of one user in one at a time.

**Cost.** The deleted credential's salted keys stay in the catalog until the other is set again or deleted. Nothing is
marked while an earlier release leads the catalog, and a node of an earlier release ignores the mark.

**Tests.** `AccessAdminTest.aReplacedPasswordStaysOutOfPlainWhenItsSuccessorIsDeleted` and `PasswordStoriesTest`.
