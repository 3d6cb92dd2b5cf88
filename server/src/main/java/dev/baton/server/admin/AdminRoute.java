package dev.baton.server.admin;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Every request of the admin API. */
public enum AdminRoute {
  HEALTH("GET", "/healthz"),
  READY("GET", "/readyz"),
  METRICS("GET", "/metrics"),
  PAGE("GET", "/"),
  PAGE_SCRIPT("GET", "/watch.js"),
  PAGE_MAP_SCRIPT("GET", "/map.js"),
  PAGE_FIGURES_SCRIPT("GET", "/figures.js"),
  PAGE_WARNINGS_SCRIPT("GET", "/warnings.js"),
  PAGE_CLIENTS_SCRIPT("GET", "/clients.js"),
  PAGE_STYLE("GET", "/watch.css"),
  USAGE_METRICS("GET", "/v1/metrics"),
  OVERVIEW("GET", "/v1/overview"),
  INIT("POST", "/v1/init"),
  STATUS("GET", "/v1/status"),
  PARTITIONS("GET", "/v1/partitions"),
  CLIENTS("POST", "/v1/clients"),
  AUDIT("GET", "/v1/audit"),
  MOVE_STATUS("GET", "/v1/move"),
  PLAN_MOVE("POST", "/v1/move/plan"),
  LIMIT_MOVE("POST", "/v1/move/limit"),
  INSPECT("POST", "/v1/inspect"),
  START_MOVE("POST", "/v1/move/start"),
  PAUSE_MOVE("POST", "/v1/move/pause"),
  RESUME_MOVE("POST", "/v1/move/resume"),
  CANCEL_MOVE("POST", "/v1/move/cancel"),
  PLAN_MOVE_BACK("POST", "/v1/move/back/plan"),
  MOVE_BACK("POST", "/v1/move/back"),
  RELEASE_MOVE("POST", "/v1/move/release"),
  USERS("GET", "/v1/users"),
  SET_USER("POST", "/v1/users/set"),
  REMOVE_USER("POST", "/v1/users/remove"),
  BLOCK_USER("POST", "/v1/users/block"),
  UNBLOCK_USER("POST", "/v1/users/unblock"),
  DRAIN("POST", "/v1/nodes/drain"),
  UNDRAIN("POST", "/v1/nodes/undrain"),
  CHECK_STOP("POST", "/v1/nodes/safe-to-stop"),
  DECOMMISSION("POST", "/v1/nodes/decommission"),
  UPGRADE_STATUS("GET", "/v1/upgrade"),
  START_UPGRADE("POST", "/v1/upgrade/start"),
  ADVANCE_UPGRADE("POST", "/v1/upgrade/advance"),
  HALT_UPGRADE("POST", "/v1/upgrade/halt"),
  CANCEL_UPGRADE("POST", "/v1/upgrade/cancel"),
  RAISE_LEVEL("POST", "/v1/upgrade/raise-level"),
  ABANDON("POST", "/v1/abandon"),
  PLAN_RECOVERY("GET", "/v1/recover/plan"),
  RECOVER("POST", "/v1/recover"),
  RETIRE("POST", "/v1/retire");

  public final String method;
  public final String path;

  AdminRoute(String method, String path) {
    this.method = method;
    this.path = path;
  }

  /** A query is ignored. */
  static @Nullable AdminRoute at(String uri) {
    String path = uri.split("\\?", 2)[0];
    return Arrays.stream(values()).filter(r -> r.path.equals(path)).findAny().orElse(null);
  }

  /** The {@link AdminGate} lets only operators make a change, and records it. */
  boolean isChange() {
    return hasBody()
        && this != PLAN_MOVE
        && this != PLAN_MOVE_BACK
        && this != INSPECT
        && this != CLIENTS
        && this != CHECK_STOP;
  }

  /** Whether it is refused below the oldest feature level. The other changes lead up to that. */
  boolean needsOldestLevel() {
    return switch (this) {
      case INIT, RECOVER, ABANDON, HALT_UPGRADE, CANCEL_UPGRADE, RAISE_LEVEL -> false;
      default -> isChange();
    };
  }

  /** An upgrade's driver asks several times a second, and its start is on record. */
  boolean isRecorded() {
    return isChange() && this != ADVANCE_UPGRADE;
  }

  /**
   * How much longer than others this request may take. These check every partition or client first,
   * which takes over 10 s in a busy realm of 150 nodes.
   */
  public long extraMs() {
    return switch (this) {
      case PLAN_MOVE,
          START_MOVE,
          PLAN_MOVE_BACK,
          MOVE_BACK,
          RELEASE_MOVE,
          RETIRE,
          DRAIN,
          DECOMMISSION,
          START_UPGRADE ->
          35_000;
      default -> 0;
    };
  }

  boolean hasBody() {
    return method.equals("POST");
  }

  boolean needsSecret() {
    return path.startsWith("/v1/");
  }
}
