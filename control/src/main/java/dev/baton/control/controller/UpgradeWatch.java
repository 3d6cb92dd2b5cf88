package dev.baton.control.controller;

import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.state.MaintenanceTable;

/** Tells a live upgrade from one whose command has died, by this node's own clock. */
final class UpgradeWatch {
  private final Host host;
  private final CatalogCopy catalog;
  private long revision;
  private long revisedAtMs;

  UpgradeWatch(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  /** A command that waits raises the revision every few seconds. */
  boolean isAboutToDrain() {
    MaintenanceTable table = catalog.content().maintenance();
    long nowMs = host.scheduler().nowMs();
    if (revision != table.upgrade().getRevision()) {
      revision = table.upgrade().getRevision();
      revisedAtMs = nowMs;
    }
    return table.isAboutToDrain(host.cluster())
        && nowMs - revisedAtMs < MaintenanceTable.DRIVER_GONE_MS;
  }
}
