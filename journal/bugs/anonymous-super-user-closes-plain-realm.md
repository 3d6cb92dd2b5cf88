# `User:ANONYMOUS` in `super.users` closed a realm without logins

**Found by** a model tester (adoption). It came with the fix of [another bug](anonymous-super-user-breaks-hold.md), and was never released.

**How it showed.** A plaintext Kafka with no authorizer had that name in `super.users`. The plan passed, and from the cut on every node closed every client.

**Cause.** The name was copied as a user, and nodes without logins serve nobody in a realm that has users.

**Fix.** It is copied only if Kafka has an authorizer, and then the plan already demands logins. While no broker's configs are known, it is neither added nor dropped for that reason. No cost.

**Test.** `CatalogDifferencesTest.anonymousIsNoUserIfKafkaHasNoAuthorizer`.

**Not done.** The plan does not ask the nodes whether they turn clients away for want of logins.
