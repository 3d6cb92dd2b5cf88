package dev.baton.cli.operate;

import dev.baton.cli.console.Deadline;
import dev.baton.core.api.Operator.Risk;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.util.List;
import java.util.function.Consumer;

/** The waits for nodes to get rid of their work. A refusal ends either at once. */
public record NodeDuties(Admin admin, Deadline deadline, Consumer<String> onProgress) {
  private interface Check {
    List<String> obstacles(MaintenanceClient realm) throws AdminException;
  }

  public void awaitSafeToStop(List<Integer> nodes) throws AdminException, InterruptedException {
    await(realm -> realm.checkStop(nodes).reasons());
  }

  public void decommission(List<Integer> nodes, List<Risk> accept)
      throws AdminException, InterruptedException {
    await(
        realm -> {
          realm.beginDecommission(nodes, accept);
          return List.of();
        });
    await(
        realm -> {
          realm.finishDecommission(nodes);
          return List.of();
        });
  }

  private void await(Check check) throws AdminException, InterruptedException {
    var realm = new MaintenanceClient(admin.client());
    Polling.await(() -> String.join("; ", check.obstacles(realm)), deadline, onProgress);
  }
}
