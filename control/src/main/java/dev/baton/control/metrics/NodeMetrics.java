package dev.baton.control.metrics;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.UsageCollector;
import dev.baton.core.api.MetricsSource;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.Usage;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.NodeStats;
import java.util.List;
import java.util.function.Consumer;

/** One node's {@link MetricsSource}. It costs nothing while nobody asks. */
public record NodeMetrics(
    Host host, CatalogCopy catalog, Inquiries inquiries, UsageCollector collector)
    implements MetricsSource {
  @Override
  public void partitions(Consumer<PartitionSummary> done) {
    new PartitionSummarizer(host, catalog).summarize(done, () -> partitions(done));
  }

  @Override
  public void usage(Consumer<Usage> done) {
    collector.collect(done);
  }

  @Override
  public void ownStats(Consumer<NodeStats> done) {
    inquiries.ownStats(done);
  }

  @Override
  public void allStats(Consumer<List<NodeStats>> done) {
    inquiries.stats(host.directory().nodes(), done);
  }
}
