package dev.baton.server;

import dev.baton.core.api.MetricsSource;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.Usage;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeStats;
import dev.baton.server.monitor.Meters;
import dev.baton.server.monitor.Monitor;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A node whose protocol loop never answers. */
final class FakeMetricsSource implements MetricsSource {
  Monitor monitor(Executor loop) {
    var self = NodeInfo.getDefaultInstance();
    var subject =
        new Monitor.Subject(self, Path.of("."), new Meters(), () -> Double.NaN, this, () -> true);
    return new Monitor(subject, loop, loop);
  }

  @Override
  public void partitions(Consumer<PartitionSummary> done) {}

  @Override
  public void usage(Consumer<Usage> done) {}

  @Override
  public void ownStats(Consumer<NodeStats> done) {}

  @Override
  public void allStats(Consumer<List<NodeStats>> done) {}
}
