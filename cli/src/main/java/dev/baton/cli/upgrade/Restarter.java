package dev.baton.cli.upgrade;

import dev.baton.core.api.UpgradeStatus;
import java.io.IOException;

/** Stops a node, if it is running, and starts it again. It throws if that fails. */
public interface Restarter {
  void restart(UpgradeStatus.Restart node) throws IOException, InterruptedException;
}
