package dev.baton.cli.upgrade;

import dev.baton.core.api.UpgradeStatus;

/** An upgrade's status, for people. */
public final class UpgradeText {
  private UpgradeText() {}

  public static String of(UpgradeStatus upgrade) {
    if (upgrade.state().equals("none")) {
      return "There has been no upgrade.";
    }
    return "Upgrade of cluster %s%s: %s\n%s"
        .formatted(
            upgrade.cluster(),
            upgrade.build().isEmpty() ? "" : " to " + upgrade.build(),
            upgrade.state(),
            progress(upgrade));
  }

  static String progress(UpgradeStatus upgrade) {
    int done = upgrade.done().size();
    return "%d of %d nodes done%s%s"
        .formatted(
            done,
            done + upgrade.wave().size() + upgrade.pending().size(),
            upgrade.wave().isEmpty() ? "" : ", " + upgrade.step() + " " + upgrade.wave(),
            upgrade.reason().isEmpty() ? "" : ": " + upgrade.reason());
  }
}
