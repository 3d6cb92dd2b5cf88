package dev.baton.server.monitor;

import static java.util.Comparator.comparingLong;

import dev.baton.core.api.Usage;
import dev.baton.core.api.Usage.Lag;
import dev.baton.core.api.Usage.Topic;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The metrics that name groups and topics, in Prometheus's text format. Each has two series. */
final class UsageMetrics {
  static final int MAX_GROUPS = 10_000;
  static final int MAX_TOPICS = 2_000;

  private UsageMetrics() {}

  static String scrape(Usage usage) {
    List<Lag> groups = highest(usage.groups(), Lag.WORST_LAST, MAX_GROUPS);
    List<Topic> topics = highest(usage.topics(), comparingLong(Topic::bytes), MAX_TOPICS);
    var scraper = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    PrometheusRegistry registry = scraper.getPrometheusRegistry();
    gauge("baton_group_lag_records", "Records past a group's commits", "group")
        .callback(series -> groups.forEach(lag -> series.call((double) lag.records(), lag.group())))
        .register(registry);
    gauge("baton_group_retention_used_ratio", "How near unread records are to deletion", "group")
        .callback(series -> groups.forEach(lag -> series.call(lag.retentionUsed(), lag.group())))
        .register(registry);
    gauge("baton_topic_size_bytes", "What one replica of a topic holds", "topic")
        .callback(
            series -> topics.forEach(topic -> series.call((double) topic.bytes(), topic.name())))
        .register(registry);
    CounterWithCallback.builder()
        .name("baton_topic_written_bytes_total")
        .help("Bytes added to a topic")
        .labelNames("topic")
        .callback(
            series ->
                topics.forEach(topic -> series.call((double) topic.writtenBytes(), topic.name())))
        .register(registry);
    gauge("baton_names_omitted", "Groups and topics beyond the limit on series", "kind")
        .callback(
            series -> {
              series.call(usage.groups().size() - groups.size(), "group");
              series.call(usage.topics().size() - topics.size(), "topic");
            })
        .register(registry);
    return scraper.scrape();
  }

  private static <T> List<T> highest(Collection<T> all, Comparator<T> order, int limit) {
    return all.stream().sorted(order.reversed()).limit(limit).toList();
  }

  private static GaugeWithCallback.Builder gauge(String name, String help, String label) {
    return GaugeWithCallback.builder().name(name).help(help).labelNames(label);
  }
}
