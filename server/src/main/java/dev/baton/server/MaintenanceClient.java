package dev.baton.server;

import static dev.baton.server.AdminClient.NO_BODY;

import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Maintenance.StopCheck;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.server.admin.AdminRoute;
import dev.baton.server.admin.Bodies;
import dev.baton.server.admin.MaintenanceApi;
import dev.baton.server.admin.MaintenanceApi.Advance;
import dev.baton.server.admin.MaintenanceApi.Decommission;
import dev.baton.server.admin.MaintenanceApi.Halt;
import dev.baton.server.admin.MaintenanceApi.Level;
import dev.baton.server.admin.MaintenanceApi.Nodes;
import dev.baton.server.admin.Users;
import java.util.List;

/** Asks a realm's nodes what {@link Maintenance} describes. */
public final class MaintenanceClient {
  private final AdminClient client;

  public MaintenanceClient(AdminClient client) {
    this.client = client;
  }

  public void drain(List<Integer> nodes, List<Risk> accept) throws AdminException {
    client.call(AdminRoute.DRAIN, Bodies.writeSetFields(new MaintenanceApi.Drain(nodes, accept)));
  }

  public void undrain(List<Integer> nodes) throws AdminException {
    client.call(AdminRoute.UNDRAIN, Bodies.write(new Nodes(nodes)));
  }

  public void blockUser(String name, String cluster, boolean blocked) throws AdminException {
    client.call(
        blocked ? AdminRoute.BLOCK_USER : AdminRoute.UNBLOCK_USER,
        Bodies.write(new Users.Block(name, cluster)));
  }

  public StopCheck checkStop(List<Integer> nodes) throws AdminException {
    return client.ask(AdminRoute.CHECK_STOP, Bodies.write(new Nodes(nodes)), StopCheck.class);
  }

  public void beginDecommission(List<Integer> nodes, List<Risk> accept) throws AdminException {
    decommission(nodes, "begin", accept);
  }

  public void finishDecommission(List<Integer> nodes) throws AdminException {
    decommission(nodes, "finish", List.of());
  }

  private void decommission(List<Integer> nodes, String step, List<Risk> accept)
      throws AdminException {
    client.call(
        AdminRoute.DECOMMISSION, Bodies.writeSetFields(new Decommission(nodes, step, accept)));
  }

  public void raiseFeatureLevel(int level) throws AdminException {
    client.call(AdminRoute.RAISE_LEVEL, Bodies.write(new Level(level)));
  }

  public void startUpgrade(UpgradeRequest request) throws AdminException {
    client.call(AdminRoute.START_UPGRADE, Bodies.writeSetFields(request));
  }

  public UpgradeStatus advanceUpgrade(String driver, boolean restarting) throws AdminException {
    return client.ask(
        AdminRoute.ADVANCE_UPGRADE,
        Bodies.write(new Advance(driver, restarting)),
        UpgradeStatus.class);
  }

  public void haltUpgrade(String driver, String reason) throws AdminException {
    client.call(AdminRoute.HALT_UPGRADE, Bodies.write(new Halt(driver, reason)));
  }

  public void cancelUpgrade() throws AdminException {
    client.call(AdminRoute.CANCEL_UPGRADE, NO_BODY);
  }

  public UpgradeStatus upgradeStatus() throws AdminException {
    return client.ask(AdminRoute.UPGRADE_STATUS, NO_BODY, UpgradeStatus.class);
  }
}
