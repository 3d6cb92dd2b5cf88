package dev.baton.server.admin;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.model.FeatureLevel;
import dev.baton.server.net.Address;
import dev.baton.server.security.Tls;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Finds nodes worth asking: first those that serve, then those that only answer.
 *
 * <p>A frozen node accepts connections, so by waiting it cannot be told from a slow one. Probes
 * therefore overlap: each starts when the one before has failed, or has had its head start.
 */
public final class NodeSearch {
  private static final long HEAD_START_MS = 100;

  private static final int MAX_FAILURES_NAMED = 3;

  private sealed interface Outcome {}

  private record Probe(AdminPort node, boolean serving, @Nullable String failure)
      implements Outcome {}

  /** The name has several addresses, each of which is a node to probe. */
  private record Several(AdminPort name, List<AdminPort> nodes) implements Outcome {}

  private final Queue<AdminPort> unprobed = new ArrayDeque<>();
  private final @Nullable SSLSocketFactory tls;
  private final long deadlineNanos;
  private final long patienceMs;
  private final BlockingQueue<Outcome> finished = new LinkedBlockingQueue<>();

  private final Queue<AdminPort> notServing = new ArrayDeque<>();
  private final Map<AdminPort, String> failures = new LinkedHashMap<>();

  private int running;
  private boolean anyAnswered;

  /** {@code patienceMs} is how long a silent node is waited for, once another has answered. */
  public NodeSearch(
      List<Address> nodes, @Nullable SSLSocketFactory tls, long timeoutMs, long patienceMs) {
    this.patienceMs = patienceMs;
    this.tls = tls;
    nodes.forEach(node -> add(new AdminPort(node, null)));
    deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMs);
  }

  public long remainingMs() {
    return (deadlineNanos - System.nanoTime()) / 1_000_000;
  }

  /** The best node not yet given, or none when nodes or time have run out. */
  public Optional<AdminPort> next() throws InterruptedException {
    while (remainingMs() > 0 && (running > 0 || !unprobed.isEmpty())) {
      if (!unprobed.isEmpty()) {
        start(unprobed.remove());
      }
      long waitMs = !unprobed.isEmpty() ? HEAD_START_MS : anyAnswered ? patienceMs : remainingMs();
      // Half of the time is kept for asking a node that has answered.
      Outcome outcome =
          finished.poll(Math.min(waitMs, remainingMs() / (anyAnswered ? 2 : 1)), MILLISECONDS);
      if (outcome == null) {
        if (unprobed.isEmpty()) {
          break;
        }
        continue;
      }
      running--;
      if (outcome instanceof Several several) {
        failures.remove(several.name());
        several.nodes().forEach(this::add);
        continue;
      }
      var probe = (Probe) outcome;
      if (probe.failure() != null) {
        failures.put(probe.node(), probe.failure());
        continue;
      }
      anyAnswered = true;
      if (probe.serving()) {
        return Optional.of(probe.node());
      }
      notServing.add(probe.node());
    }

    return remainingMs() > 0 ? Optional.ofNullable(notServing.poll()) : Optional.empty();
  }

  /** Notes that a node failed after its probe. */
  public void failed(AdminPort node, IOException cause) {
    failures.put(node, describe(cause));
  }

  /** Why the first few nodes could not be asked. */
  public String failures() {
    int unnamed = failures.size() - MAX_FAILURES_NAMED;
    return failures.entrySet().stream()
        .limit(MAX_FAILURES_NAMED)
        .map(failure -> failure.getKey() + " (" + failure.getValue() + ")")
        .collect(Collectors.joining(", ", "", unnamed > 0 ? " and " + unnamed + " more" : ""));
  }

  private void add(AdminPort node) {
    if (failures.putIfAbsent(node, "no answer in time") == null) {
      unprobed.add(node);
    }
  }

  private void start(AdminPort node) {
    running++;
    Thread.ofPlatform().daemon().name("admin-probe").start(() -> finished.add(probe(node)));
  }

  private Outcome probe(AdminPort node) {
    try {
      List<InetSocketAddress> addresses = node.ip() == null ? node.name().resolve() : List.of();
      if (addresses.size() > 1) {
        return new Several(
            node,
            addresses.stream().map(it -> new AdminPort(node.name(), it.getAddress())).toList());
      }
      HttpCall.Response answer =
          HttpCall.send(node, tls, AdminRoute.READY, null, new byte[0], remainingMs());
      int code = answer.code();
      if (code != HTTP_OK && code != HTTP_UNAVAILABLE) {
        return new Probe(node, false, "not a Baton admin port");
      }
      return new Probe(
          node, code == HTTP_OK, answer.takesCensus() ? null : FeatureLevel.BUILD_TOO_OLD);
    } catch (IOException e) {
      return new Probe(node, false, describe(e));
    }
  }

  private String describe(IOException cause) {
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case UnknownHostException _ -> "unknown host";
      case SSLException _ -> "TLS failed: " + Tls.rootCause(cause);
      case ConnectException _ -> message;
      case SocketException _ when tls == null -> message + "; if it uses TLS, give --ca-file";
      default -> message;
    };
  }
}
