# The manual's rename of an installation broke its nodes' status page

**Found by** a model tester (the operator's tools). No release had that step.

**How it showed.** After `/opt/baton` was renamed under a running node of 0.7.0, its page failed until its restart.

**Cause.** The page is read through the jar's path, which then led into the new build.

**Fix.** The manual has the folder renamed while its node is stopped.

**Test.** None: the running build is a released one, and only the manual changed.
