# PLAIN took the old password after a new one was set

**Found by** a model tester of limits and guards.

**How it showed.** After `kafka-configs` set a SCRAM-SHA-512 password, PLAIN took the old one and refused the new.

**Cause.** `baton user add` stores a credential for each SCRAM mechanism, and PLAIN always checked SHA-256's.

**Fix.** A credential that is set alone names the one that it is newer than, in a field that earlier releases keep and
ignore. PLAIN checks the newest. Where the order is unknown, as on disks of earlier releases, it must match each
credential whose mechanism the node offers, or both if it offers neither. A PLAIN connection closes when that choice
changes. A counter was rejected: a change through a node of an earlier release would have had none, and looked oldest.

**Cost.** A PLAIN login may hash twice. A user whose two passwords already differ must be given one again, unless the
nodes offer exactly one SCRAM mechanism.

**Test.** `AccessAdminTest.plainTakesOnlyThePasswordThatWasSetLast` and `plainTakesNeitherOfTwoPasswordsWhoseOrderIsUnknown`.
