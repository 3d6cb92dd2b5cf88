# Deleting the only operator's line revoked nothing

**Found by** a model tester, who had the operator's tools and access.

**How it showed.** The only line of `operators.file` was deleted, as for a leaked secret. The secret went on working, with a warning in the log.

**Cause.** An empty file counted as bad, in case it was half written, and a bad file keeps the old operators.

**Fix.** An empty file admits nobody, at a start too. Like any change, it counts only once two looks in a row have seen it.

**Cost.** A tool that leaves the file empty for over half a second locks operators out until it has written it.

**Test.** `OperatorsTest`.
