# `User:ANONYMOUS` stayed a super user after `retire`

**Found by** reading.

**How it showed.** Many a Kafka names ANONYMOUS in `super.users` only for its controllers' listener. Baton copied it, and kept it for good.
So a listener that got `anonymous=acls` at any later time gave its clients every right.

**Fix.** From feature level 11 it is copied only if a listener of the brokers admits such clients. Then it stays, like every super user, since Baton cannot
tell whether applications use that listener. `retire` says so, and `baton user remove ANONYMOUS` ends it.

**Tests.** `CatalogDifferencesTest.superUsersNeedNoCredentialWhereKafkaNeedsNone`, `AdoptedLoginsIT` and `CheckKafkaIT`.
