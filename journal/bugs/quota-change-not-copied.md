# In an adoption, a change of quotas was acknowledged and not applied

**Found by** a model tester of adoption.

**How it showed.** 30 s after one quota was deleted and another set, only the deleted one throttled.

**Cause.** The envoy skips its comparison while nothing has changed, and left quotas out of that.

**Fix.** They count now (`CatalogLag`).

**Cost.** None.

**Test.** `CatalogLagTest.aChangeOfQuotasAloneIsNoticed`.
