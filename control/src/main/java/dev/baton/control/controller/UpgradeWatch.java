package dev.baton.control.controller;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.state.MaintenanceTable;

/** Times an upgrade by this node's own monotonic clock, since nodes' wall clocks differ. */
public final class UpgradeWatch {
  private final Host host;
  private final CatalogCopy catalog;
  private Upgrade seen = Upgrade.getDefaultInstance();
  private long revisedAtMs;
  private long stepBegunAtMs;

  public UpgradeWatch(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  /** Notes any change of the upgrade as having just happened. */
  public void look() {
    Upgrade latest = catalog.content().maintenance().upgrade();
    if (seen.getRevision() != latest.getRevision()) {
      revisedAtMs = host.scheduler().nowMs();
      stepBegunAtMs = isSameStep(seen, latest) ? stepBegunAtMs : revisedAtMs;
      seen = latest;
    }
  }

  public static boolean isSameStep(Upgrade one, Upgrade other) {
    return one.getStep() == other.getStep()
        && one.getStepStartedMs() == other.getStepStartedMs()
        && one.getDriver().equals(other.getDriver())
        && one.getWaveList().equals(other.getWaveList());
  }

  /** A command that waits raises the revision every few seconds. */
  public long silenceMs() {
    look();
    return host.scheduler().nowMs() - revisedAtMs;
  }

  public long stepAgeMs() {
    look();
    return host.scheduler().nowMs() - stepBegunAtMs;
  }

  boolean isAboutToDrain() {
    return silenceMs() < MaintenanceTable.DRIVER_GONE_MS
        && catalog.content().maintenance().isAboutToDrain(host.cluster());
  }
}
