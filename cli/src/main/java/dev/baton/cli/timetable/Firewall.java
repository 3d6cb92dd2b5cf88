package dev.baton.cli.timetable;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.cli.console.Failure;
import dev.baton.cli.local.LocalNode;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Silences this host on the realm's ports, and no others, with a table of its own in nftables. */
final class Firewall {
  private final String table;
  private final String rules;

  Firewall(String host, int firstNode, List<LocalNode> realm) throws IOException {
    table = "ip baton_" + firstNode;
    String address = InetAddress.getByName(host).getHostAddress();
    String ports =
        realm.stream()
            .flatMap(node -> Stream.of(node.kafka(), node.peer(), node.admin()))
            .map(listener -> Integer.toString(Address.parse(listener).port()))
            .distinct()
            .collect(Collectors.joining(", ", "{ ", " }"));
    var commands = new StringJoiner("; ").add("add table " + table);
    for (String hook : List.of("input", "output")) {
      commands.add(
          "add chain %s %s { type filter hook %s priority 0; }".formatted(table, hook, hook));
      for (String port : List.of("sport", "dport")) {
        String side = hook.equals("input") ? "daddr" : "saddr";
        commands.add(
            "add rule %s %s ip %s %s tcp %s %s drop"
                .formatted(table, hook, side, address, port, ports));
      }
    }
    rules = commands.toString();
  }

  /** Fails now if {@link #cut} would fail later. */
  void check() throws IOException, InterruptedException {
    nft("--check", rules);
  }

  void cut() throws IOException, InterruptedException {
    nft(rules);
  }

  void heal() throws IOException, InterruptedException {
    nft("delete table " + table);
  }

  private static void nft(String... arguments) throws IOException, InterruptedException {
    List<String> command = Stream.concat(Stream.of("nft"), Stream.of(arguments)).toList();
    Process nft = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(nft.getInputStream().readAllBytes(), UTF_8);
    Failure.require(nft.waitFor() == 0, "the step 'forward' needs nft, and root: " + said.strip());
  }
}
