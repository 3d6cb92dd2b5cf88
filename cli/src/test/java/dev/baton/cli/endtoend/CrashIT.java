package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.load.Preset;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.run.Bench;
import dev.baton.cli.local.NodeListing;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Order(1)
class CrashIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  @ParameterizedTest
  @ValueSource(strings = {"segments", "packs"})
  void killingEachNodeInTurnLosesNothing(String store) throws Exception {
    realm.up("main", 3, "--store", store);
    String brokers = realm.bootstrap("main");

    try (Bench bench = Bench.start(Preset.SMALL.load(), brokers)) {
      bench.awaitWarm();
      for (NodeListing node : realm.nodes()) {
        realm.signal(node.id(), "KILL");
        awaitTraffic(bench);
        realm.local("start", node.id());
        realm.awaitHealthy();
        awaitTraffic(bench);
      }
      bench.finish();
      Report report = bench.readBack(brokers);

      System.out.println(report.toText(Limits.NONE));
      assertThat(report.failures(Limits.NONE)).isEmpty();
      assertThat(report.traffic().acknowledged()).isEqualTo(report.traffic().sent());
    }
    assertThat(realm.nodes()).map(NodeListing::pid).doesNotContainNull();
  }

  private static void awaitTraffic(Bench bench) throws Exception {
    long goal = bench.progress().sent() + 500;
    Program.await("writes are acknowledged", () -> bench.progress().acknowledged() >= goal);
  }
}
