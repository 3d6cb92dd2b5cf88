package dev.baton.cli.command.realm;

import dev.baton.cli.console.Failure;
import dev.baton.cli.operate.Admin;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.UnheardNode;
import dev.baton.server.AdminException;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Option;

/**
 * Makes sure that the nodes which {@code abandon} or {@code recover} takes for dead are stopped. To
 * the survivors a cut looks like a loss, but this machine may stand on the clients' side of it.
 */
final class StoppedNodes {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final int PROBES_AT_ONCE = 100;

  private enum Finding {
    RUNS,
    /** Its port is free on this very machine, or another node answers there. */
    STOPPED,
    UNKNOWN
  }

  @Option(
      names = "--stopped",
      description = "Give your word that the nodes which do not answer are stopped.")
  boolean hasWord;

  /** Returns their ids. A node that answers is never taken for stopped. */
  List<Integer> confirm(Admin admin, List<UnheardNode> nodes, boolean acts) {
    return confirm(nodes, node -> probe(admin, node), UnheardNode::id, acts);
  }

  /** The same for an adopted Kafka's brokers and controllers, which go by their addresses. */
  List<Integer> confirmKafka(List<UnheardNode> nodes, boolean acts) {
    return confirm(nodes, StoppedNodes::connect, UnheardNode::admin, acts);
  }

  private <T> List<Integer> confirm(
      List<UnheardNode> nodes,
      Function<UnheardNode, Finding> probe,
      Function<UnheardNode, T> name,
      boolean acts) {
    Map<Finding, List<T>> found =
        nodes.stream()
            .gather(
                Gatherers.mapConcurrent(
                    PROBES_AT_ONCE, node -> Map.entry(probe.apply(node), name.apply(node))))
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    if (found.containsKey(Finding.RUNS)) {
      throw new Failure(
          ("nodes %s are only cut off: they answer this command, and may be taking writes."
                  + " Mend the link, or stop them")
              .formatted(found.get(Finding.RUNS)));
    }
    if (found.containsKey(Finding.UNKNOWN) && acts && !hasWord) {
      throw new Failure(
          ("nodes %s cannot be seen to be stopped, and behind a cut they would acknowledge writes"
                  + " that are then lost. Make sure that they are, and add --stopped")
              .formatted(found.get(Finding.UNKNOWN)));
    }
    return nodes.stream().map(UnheardNode::id).toList();
  }

  private static Finding connect(UnheardNode node) {
    Address parsed = Address.parse(node.admin());
    var address = new InetSocketAddress(parsed.host(), parsed.port());
    try (var socket = new Socket()) {
      socket.connect(address, (int) PROBE_TIMEOUT.toMillis());
      return Finding.RUNS;
    } catch (IOException _) {
      return isFreeHere(address) ? Finding.STOPPED : Finding.UNKNOWN;
    }
  }

  /** A firewall can refuse a connection to a running node, but cannot free its port. */
  private static boolean isFreeHere(InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
      // Linux can be set to bind other machines' addresses too.
      return isHere(address.getAddress());
    } catch (IOException _) {
      return false;
    }
  }

  private static Finding probe(Admin admin, UnheardNode node) {
    Finding found = askAtItsAddress(admin, node);
    return found == Finding.STOPPED && isAnotherMachinesLoopback(node) ? Finding.UNKNOWN : found;
  }

  /** The default admin address is the same on every machine, and leads only to this one. */
  private static boolean isAnotherMachinesLoopback(UnheardNode node) {
    try {
      return node.peer() != null
          && hostOf(node.admin()).isLoopbackAddress()
          && (node.peer().isEmpty() || !isHere(hostOf(node.peer())));
    } catch (IOException _) {
      return true;
    }
  }

  private static InetAddress hostOf(String address) throws IOException {
    return InetAddress.getByName(Address.parse(address).host());
  }

  private static boolean isHere(InetAddress host) throws IOException {
    return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
  }

  private static boolean isSuccessor(RealmStatus own, UnheardNode node) {
    return own.clusters().stream()
        .flatMap(it -> it.nodes().stream())
        .anyMatch(it -> it.id() == node.id() && it.admin().equals(node.successor()));
  }

  private static Finding askAtItsAddress(Admin admin, UnheardNode node) {
    Finding port = connect(node);
    if (port != Finding.RUNS) {
      return port;
    }
    try {
      RealmStatus own = admin.client().at(node.admin(), PROBE_TIMEOUT).status();
      return own.node() == node.id() && !own.stage().equals("retired") && !isSuccessor(own, node)
          ? Finding.RUNS
          : Finding.STOPPED;
    } catch (AdminException failure) {
      return failure.kind() == AdminException.Kind.TRY_AGAIN ? Finding.RUNS : Finding.UNKNOWN;
    }
  }
}
