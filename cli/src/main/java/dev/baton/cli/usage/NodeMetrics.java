package dev.baton.cli.usage;

import static java.util.Map.entry;

import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.util.Map;
import java.util.TreeMap;

/** Those of a node's metrics that a run keeps, under short names. Times are in milliseconds. */
public final class NodeMetrics {
  private static final Map<String, String> NAMES =
      Map.ofEntries(
          entry("baton_ready", "ready"),
          entry("baton_write_wait_seconds_count", "writes"),
          entry("baton_write_wait_seconds_sum", "writeWaitMs"),
          entry("baton_write_wait_seconds_bucket{le=\"0.1\"}", "writesIn100ms"),
          entry("baton_write_wait_seconds_bucket{le=\"1.0\"}", "writesIn1s"),
          entry("baton_journal_sync_seconds_count", "syncs"),
          entry("baton_journal_sync_seconds_sum", "syncMs"),
          entry("baton_loop_lag_seconds", "loopLagMs"),
          entry("baton_loop_longest_turn_seconds{loop=\"protocol\"}", "longestTurnMs"),
          entry("baton_requests_deferred_total", "deferred"),
          entry("baton_fetches_total", "fetches"),
          entry("baton_connections", "connections"),
          entry("baton_partitions_led", "led"),
          entry("baton_replicas", "replicas"),
          entry("baton_history_copied_bytes_total", "copiedBytes"),
          entry("baton_history_missing_bytes", "missingBytes"),
          entry("baton_events_total{event=\"elected\"}", "elected"),
          entry("baton_events_total{event=\"sealed\"}", "sealed"),
          entry("baton_events_total{event=\"write_forwarded\"}", "forwarded"),
          entry("baton_events_total{event=\"snapshot_installed\"}", "snapshots"),
          entry("baton_realm_clusters", "clusters"),
          entry("baton_realm_nodes_down", "nodesDown"),
          entry("baton_realm_nodes_slow", "nodesSlow"),
          entry("baton_upgrade_unfinished", "upgrading"),
          entry("baton_move_id", "move"),
          entry("baton_move_paused", "move.paused"),
          entry("baton_move_partitions{phase=\"planned\"}", "move.planned"),
          entry("baton_move_partitions{phase=\"shadowing\"}", "move.shadowing"),
          entry("baton_move_partitions{phase=\"sealed\"}", "move.sealed"),
          entry("baton_move_partitions{phase=\"draining\"}", "move.draining"),
          entry("baton_move_partitions{phase=\"held\"}", "move.held"),
          entry("baton_move_partitions{phase=\"released\"}", "move.released"));

  private NodeMetrics() {}

  /** Empty if no node answers. One whose protocol loop is stuck leaves its gauges out. */
  public static Map<String, Long> scrape(AdminClient node) {
    try {
      return parse(node.metrics());
    } catch (AdminException _) {
      return Map.of();
    }
  }

  static Map<String, Long> parse(String exposition) {
    var values = new TreeMap<String, Long>();
    for (String line : exposition.lines().toList()) {
      int space = line.lastIndexOf(' ');
      String name = NAMES.get(line.substring(0, Math.max(space, 0)));
      double value = name == null ? Double.NaN : Double.parseDouble(line.substring(space + 1));
      if (name != null && !Double.isNaN(value)) {
        values.put(name, Math.round(name.endsWith("Ms") ? value * 1e3 : value));
      }
    }
    return values;
  }
}
