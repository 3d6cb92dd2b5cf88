package dev.baton.cli.fleet;

import dev.baton.bench.AdminPorts;
import dev.baton.bench.report.ClockOffsets;
import dev.baton.cli.console.Failure;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.InspectionPages;
import dev.baton.cli.operate.InspectionReport;
import dev.baton.core.api.Inspection;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminException;
import dev.baton.server.admin.WallClock;
import dev.baton.server.net.Address;
import java.util.List;
import java.util.Optional;

/** The admin ports of all of a plan's nodes, as a load host uses them. */
public record FleetAdminPorts(List<String> addresses, AdminAccess access) implements AdminPorts {
  @Override
  public Optional<ClockOffsets> measureClocks() throws InterruptedException {
    return NodeClocks.measure(
        addresses.stream()
            .map(Address::parse)
            .<NodeClocks.Clock>map(node -> () -> WallClock.readEpochMs(node, access.tls()))
            .toList());
  }

  @Override
  public String verify(String topic, int partition) throws InterruptedException {
    try {
      Admin admin = Admin.connect(addresses, access);
      var terms = new InspectionPages.Terms(Inspection.Depth.ALL, List.of(topic));
      return InspectionReport.collect(admin, InspectionPages.inMemory(terms), 0, _ -> {})
          .partitions()
          .stream()
          .filter(each -> each.name().equals(topic + "-" + partition))
          .map(FleetAdminPorts::describe)
          .findFirst()
          .orElse("verify does not list it");
    } catch (AdminException | Failure e) {
      return "verify failed: " + Failure.describe(e);
    }
  }

  private static String describe(Inspection.Partition found) {
    return "verify finds it %s on the nodes %s, from offset %d to %d, after seals at %s, with the flaws %s"
        .formatted(
            found.verdict(),
            found.members(),
            found.startOffset(),
            found.endOffset(),
            found.handovers().stream().map(Inspection.Handover::sealOffset).toList(),
            found.flaws());
  }
}
