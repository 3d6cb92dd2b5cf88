# `user add` garbled a password that was not UTF-8

**Found by** a model tester, who had the operator's tools and access.

**How it showed.** A password with umlauts, saved as Latin-1, was accepted. It then did not log in, while others with invalid bytes in the same places did.

**Cause.** The command had a reader of its own, which replaced each invalid byte.

**Fix.** It reads through `SmallFiles`, which refuses such text. PLAIN still decodes as Kafka does, so a user that was added like this and
whose client sends the same bytes is not locked out. Such a user needs a new password.

**Test.** `PasswordFileTest`.
