package dev.baton.control.inquiry;

import dev.baton.control.placement.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the realm's nodes say, after a question was put, of the partitions that they lead, the
 * records that they store and the peers that they reach. Whatever tells an operator that something
 * is safe rests on one.
 *
 * <p>A node's own routes and links will not do. Only a leader tells a route, so a node that missed
 * a change never learns of it while the new leader is down. A link between two others may be cut.
 * And a node that is up may have come back on an empty disk.
 */
public final class Census {
  /**
   * One partition, by the latest route that any node gave.
   *
   * @param leader the copy of the leader that has confirmed that route, if it has
   */
  public record Account(Survey.Item item, @Nullable Copy leader, List<Copy> copies) {}

  private static final long PATIENCE_MS = 2_000;

  /** A partition that is just changing hands has a leader again a moment later. */
  private static final int MAX_ROUNDS = 4;

  private static final long BETWEEN_ROUNDS_MS = 50;

  private final Host host;
  private final Supplier<CatalogContent> catalog;
  private final Inquiries inquiries;
  private final List<Integer> about;
  private final long startedAtMs;
  private final Map<PartitionId, Account> accounts = new LinkedHashMap<>();

  /** For each node that has answered, the incarnations that it has a working link with. */
  private final Map<Integer, Map<Integer, Member>> links = new HashMap<>();

  private long catalogIndex = -1;

  private Census(
      Host host, Supplier<CatalogContent> catalog, Inquiries inquiries, List<Integer> about) {
    this.host = host;
    this.catalog = catalog;
    this.inquiries = inquiries;
    this.about = about;
    this.startedAtMs = host.scheduler().nowMs();
  }

  /**
   * Also brings this node's routes up to date.
   *
   * @param about the nodes for whose partitions every holder is to list its records
   */
  public static void take(
      Host host,
      Supplier<CatalogContent> catalog,
      Inquiries inquiries,
      List<Integer> about,
      Consumer<Census> done) {
    new Census(host, catalog, inquiries, about).round(1, done);
  }

  /** Of every partition that is not deleted, those of control included. */
  public Collection<Account> accounts() {
    return accounts.values();
  }

  /**
   * How long to hold back a no. Commands ask again at once, and in a large realm a census is much
   * work.
   */
  public long restMs() {
    return Math.min(PATIENCE_MS, 3 * (host.scheduler().nowMs() - startedAtMs));
  }

  public boolean hasAnswered(int node) {
    return links.containsKey(node);
  }

  /** Whether any node reaches it. */
  public boolean isRunning(int node) {
    return links.values().stream().anyMatch(reached -> reached.containsKey(node));
  }

  /** The second node's incarnation, if both have answered that they reach each other. */
  public @Nullable Member linked(int one, int other) {
    return reached(other, one) == null ? null : reached(one, other);
  }

  private @Nullable Member reached(int from, int to) {
    return links.getOrDefault(from, Map.of()).get(to);
  }

  private void round(int number, Consumer<Census> done) {
    List<NodeInfo> nodes =
        host.directory().nodes().stream()
            .filter(it -> it.getId() == host.node() || !catalog.get().isRetired(it.getCluster()))
            .toList();
    inquiries.poll(
        nodes.stream().map(NodeInfo::getId).toList(),
        Inquiry.newBuilder()
            .setHoldings(Inquiry.Round.newBuilder().setNode(host.node()))
            .setCensus(Inquiry.Census.newBuilder().addAllAbout(about)),
        PATIENCE_MS,
        findings -> new Round(findings).read(() -> repeatOrEnd(number, done)));
  }

  private void repeatOrEnd(int rounds, Consumer<Census> done) {
    if (rounds == MAX_ROUNDS
        || host.scheduler().nowMs() - startedAtMs >= PATIENCE_MS / 2
        || accounts.values().stream().allMatch(account -> account.leader() != null)) {
      done.accept(this);
    } else {
      host.scheduler().after(BETWEEN_ROUNDS_MS, () -> round(rounds + 1, done));
    }
  }

  /** One set of answers. What an earlier one has confirmed stands. */
  private final class Round {
    private final List<Copy> all = new ArrayList<>();
    private final Map<PartitionId, List<Copy>> copies = new HashMap<>();
    private final Map<Integer, Long> catalogIndexes = new HashMap<>();

    Round(Map<Integer, Finding> findings) {
      links.clear();
      findings.forEach(
          (node, finding) -> {
            var reached = new HashMap<Integer, Member>();
            finding.getHoldings().getReachableList().forEach(it -> reached.put(it.getNode(), it));
            links.put(node, reached);
            all.addAll(finding.getHoldings().getCopiesList());
          });
    }

    void read(Runnable done) {
      Slices.run(host.scheduler(), all.iterator(), this::note, () -> accountForAll(done));
    }

    private void note(Copy copy) {
      PartitionId partition = Routes.partition(copy.getRoute());
      host.routes().offer(copy.getRoute());
      copies.computeIfAbsent(partition, _ -> new ArrayList<>()).add(copy);
      if (partition.equals(PartitionId.CATALOG)) {
        catalogIndexes.put(copy.getNode(), copy.getIndex());
      }
    }

    private void accountForAll(Runnable done) {
      if (catalogIndex < 0) {
        catalogIndex = catalogIndexes.getOrDefault(host.node(), 0L);
      }
      accounts.values().removeIf(account -> account.leader() == null);
      catalog.get().maintenance().activeNodes().stream()
          .map(NodeInfo::getCluster)
          .distinct()
          .flatMap(cluster -> Survey.control(cluster, host.routes()).stream())
          .forEach(this::accountFor);
      Slices.run(
          host.scheduler(), Survey.lazily(catalog.get(), host.routes()), this::accountFor, done);
    }

    private void accountFor(Survey.Item item) {
      if (!item.route().getDeleted() && !accounts.containsKey(item.id())) {
        List<Copy> held = copies.getOrDefault(item.id(), List.of());
        Copy leader = held.stream().filter(it -> confirms(it, item.route())).findAny().orElse(null);
        accounts.put(item.id(), new Account(item, leader, held));
      }
    }

    /** A leader that has this node's catalog knows the duties, and gives no drained node a seat. */
    private boolean confirms(Copy copy, Route latest) {
      int node = copy.getNode();
      Member leader = reached(node, node);
      return node == latest.getLeader()
          && latest.getOpen()
          && copy.getRoute().getVersion() == latest.getVersion()
          && copy.getLeading()
          && latest.getLeg().getMembersList().contains(leader)
          && Quorum.isReached(latest.getLeg(), member -> reached(node, member))
          && catalogIndexes.getOrDefault(node, -1L) >= catalogIndex;
    }
  }
}
