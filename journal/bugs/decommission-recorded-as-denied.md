# `decommission` left "denied" in the record of an earlier release

**Found by** a model's reading of [an earlier fix](decommission-overrides-undrain.md), and shown on real processes.

**How it showed.** A decommission through nodes of the last release succeeded, and `baton audit` also listed it as denied.

**Cause.** The command sent a `step`, and sent the request again without one if that was refused. A node records a malformed request too.

**Fix.** The probe before each request shows whether a node runs an earlier release. Such a node is sent no step. It costs nothing.

**Tests.** `OperatingTest.aNodeOfAReleasedBuildIsSentNoStepOfADecommission` and `anUpgradedOneIsSentBoth`.
