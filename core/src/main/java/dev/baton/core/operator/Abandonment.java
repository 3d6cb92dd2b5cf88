package dev.baton.core.operator;

import dev.baton.core.api.Losses;
import dev.baton.core.api.Losses.Kind;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.call.Calls;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.control.Placer;
import dev.baton.core.control.Survey;
import dev.baton.core.inquiry.Inquiries;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Trim;
import dev.baton.core.salvage.Gaps;
import dev.baton.core.salvage.SalvagedState;
import dev.baton.core.salvage.Salvager;
import dev.baton.core.salvage.Stranding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One round of doing without a lost cluster. It needs no catalog, which may be among the losses,
 * and keeps nothing: the caller repeats it until nothing is left.
 *
 * <p>Every surviving node must take part, and {@link Salvager} lets only one round do so at a time.
 */
final class Abandonment {
  /** A cluster that has been silent for less may well be restarting. */
  private static final long LOST_AFTER_MS = 10_000;

  private static final long PATIENCE_MS = 5_000;
  private static final Comparator<Copy> BEST_FIRST =
      Comparator.comparingLong(Copy::getIndex).reversed().thenComparingInt(Copy::getNode);

  private final Host host;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Inquiries inquiries;
  private final String lost;
  private final boolean acts;
  private final List<String> heirs;
  private final Map<String, Placer> placers = new HashMap<>();
  private final List<Losses.Loss> losses = new ArrayList<>();
  private final Inquiry.Round round;
  private final List<Integer> survivors;

  /** The round ends with its orders, as the next one would void them. */
  private int ordersUnderWay = 1;

  private Runnable atEnd = () -> {};

  Abandonment(
      Host host, CatalogCopy catalog, Calls calls, Inquiries inquiries, AbandonRequest request) {
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.inquiries = inquiries;
    this.lost = request.cluster();
    this.acts = request.acceptLoss();
    this.heirs =
        catalog.content().clusters().stream()
            .filter(cluster -> !cluster.getRetired() && !cluster.getName().equals(lost))
            .map(Cluster::getName)
            .filter(cluster -> nodesOf(cluster).findAny().isPresent())
            .toList();
    this.survivors = heirs.stream().flatMap(this::nodesOf).toList();
    this.round =
        Inquiry.Round.newBuilder()
            .setNode(host.node())
            .setId(acts ? host.random().nextLong() | 1 : 0)
            .build();
  }

  void run(Consumer<Losses> done, Consumer<Reply> failed) {
    if (catalog.content().clusters().stream().noneMatch(it -> it.getName().equals(lost))) {
      failed.accept(Replies.refused("no cluster is named " + lost));
    } else if (heirs.isEmpty()) {
      failed.accept(Replies.refused("no other cluster could go on without " + lost));
    } else if (acts) {
      inquiries.poll(
          survivors,
          Inquiry.newBuilder().setClaim(round),
          PATIENCE_MS,
          claims -> {
            Reply verdict = turnout(claims);
            if (Replies.isOk(verdict)) {
              survey(done, failed);
            } else {
              failed.accept(verdict);
            }
          });
    } else {
      survey(done, failed);
    }
  }

  private void survey(Consumer<Losses> done, Consumer<Reply> failed) {
    inquiries.poll(
        survivors,
        Inquiry.newBuilder().setHoldings(round),
        PATIENCE_MS,
        findings -> {
          List<Holdings> holdings = findings.values().stream().map(Finding::getHoldings).toList();
          Reply verdict =
              Stream.of(loss(holdings), turnout(findings), accord(findings))
                  .filter(reply -> !Replies.isOk(reply))
                  .findFirst()
                  .orElse(Replies.OK);
          if (Replies.isOk(verdict)) {
            Losses found = giveUp(holdings);
            atEnd = () -> done.accept(found);
            orderEnded();
          } else {
            failed.accept(verdict);
          }
        });
  }

  private Reply loss(List<Holdings> holdings) {
    List<Integer> alive = nodesOf(lost).filter(node -> isAlive(node, holdings)).toList();
    if (!alive.isEmpty()) {
      return Replies.refused(lost + " is not lost: nodes " + alive + " are up");
    }
    return nodesOf(lost).anyMatch(node -> host.directory().downForMs(node) < LOST_AFTER_MS)
        ? Replies.of(Status.NOT_YET, lost + " has only just fallen silent")
        : Replies.OK;
  }

  private Reply turnout(Map<Integer, Finding> findings) {
    List<Integer> silent = survivors.stream().filter(node -> !takesPart(node, findings)).toList();
    if (!silent.isEmpty()) {
      return Replies.of(
          Status.NOT_YET,
          "nodes " + silent + " may hold the best copies: start them, blank if need be");
    }
    return findings.values().stream().anyMatch(it -> it.hasComplied() && !it.getComplied())
        ? Replies.of(Status.NOT_YET, "another command is abandoning " + lost)
        : Replies.OK;
  }

  /** What an earlier incarnation had sent could otherwise still be on its way to a survivor. */
  private Reply accord(Map<Integer, Finding> findings) {
    List<Member> all =
        survivors.stream()
            .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node)))
            .toList();
    List<Integer> cutOff =
        findings.entrySet().stream()
            .filter(
                it ->
                    !new HashSet<>(it.getValue().getHoldings().getReachableList()).containsAll(all))
            .map(Map.Entry::getKey)
            .toList();
    return cutOff.isEmpty()
        ? Replies.OK
        : Replies.of(
            Status.NOT_YET, "nodes " + cutOff + " cannot reach every survivor: mend their links");
  }

  private Losses giveUp(List<Holdings> holdings) {
    var copies = new HashMap<PartitionId, List<Copy>>();
    for (Holdings held : holdings) {
      held.getDepartedList().forEach(host.routes()::offer);
      for (Copy copy : held.getCopiesList()) {
        host.routes().offer(copy.getRoute());
        copies.computeIfAbsent(Routes.partition(copy.getRoute()), _ -> new ArrayList<>()).add(copy);
      }
    }
    for (Survey.Item item : Survey.of(catalog.content(), host.routes())) {
      List<Copy> held =
          copies.getOrDefault(item.id(), List.of()).stream().sorted(BEST_FIRST).toList();
      Optional<Route> lostRoute = Stranding.lostRoute(lost, item.route(), held);
      boolean stranded = lostRoute.isPresent();
      if (!item.route().getDeleted() && stranded) {
        salvage(item, lostRoute.get(), held);
      }
      if (!held.isEmpty() && (stranded || Routes.hasHistoryOn(item.route(), lost))) {
        closeGaps(item, held, stranded);
      }
    }
    boolean retired = catalog.content().isRetired(lost);
    if (acts && !retired) {
      var abandon =
          CatalogChange.Abandon.newBuilder()
              .setCluster(lost)
              .setHeir(heirs.getFirst())
              .setAtMs(host.scheduler().wallClockMs());
      catalog.change(CatalogChange.newBuilder().setAbandon(abandon), _ -> {});
    }
    return new Losses(lost, retired && losses.isEmpty(), losses);
  }

  private void salvage(Survey.Item item, Route route, List<Copy> copies) {
    Inquiry.Salvage.Builder order =
        Inquiry.Salvage.newBuilder().setRound(round).setLost(route).setIndex(-1);
    int keeper;
    if (copies.isEmpty()) {
      List<Integer> nodes = nodesOf(heirs.getFirst()).toList();
      keeper = nodes.get(Math.floorMod(item.id().topic() + item.id().index(), nodes.size()));
      note(
          item,
          Kind.EVERYTHING,
          item.id().isData()
              ? "starts empty at offset " + SalvagedState.offsetAfterTotalLoss(route)
              : "its groups and their committed offsets are forgotten");
    } else {
      Copy best = copies.getFirst();
      keeper = best.getNode();
      order.setIndex(best.getIndex()).addAllSpans(best.getSpansList());
      note(
          item,
          Kind.LATEST_WRITES,
          "goes on from the copy on node "
              + keeper
              + (item.id().isData()
                  ? ", at offset " + best.getSpansList().getLast().getEnd()
                  : ""));
    }
    if (acts) {
      List<Integer> holders = copies.stream().map(Copy::getNode).toList();
      order.setNext(legFrom(keeper, holders, item));
      var others = new TreeSet<>(holders);
      others.addAll(Routes.nodes(order.getNext()));
      others.remove(keeper);
      ordersUnderWay++;
      carryOut(item.id(), order, List.copyOf(others), keeper);
    }
  }

  /** No offset is used again until all the others have erased what they had there. */
  private void carryOut(
      PartitionId partition, Inquiry.Salvage.Builder order, List<Integer> others, int keeper) {
    Inquiry.Builder inquiry = Inquiry.newBuilder().setSalvage(order);
    inquiries.poll(
        others,
        partition,
        inquiry,
        PATIENCE_MS,
        findings -> {
          boolean erased =
              findings.values().stream().filter(Finding::getComplied).count() == others.size();
          inquiries.poll(
              erased ? List.of(keeper) : List.of(),
              partition,
              inquiry,
              PATIENCE_MS,
              _ -> orderEnded());
        });
  }

  private void orderEnded() {
    if (--ordersUnderWay == 0) {
      atEnd.run();
    }
  }

  private Leg legFrom(int keeper, List<Integer> holders, Survey.Item item) {
    String cluster =
        heirs.stream().filter(it -> nodesOf(it).anyMatch(n -> n == keeper)).findAny().orElseThrow();
    Placer placer = placers.computeIfAbsent(cluster, name -> new Placer(name, host.directory()));
    int count = placer.replicas(item.id(), item.topic().getReplicas());
    List<Integer> nodes = placer.choose(count, List.of(keeper), holders, _ -> true);
    return Placer.firstLeg(placer.seat(nodes, keeper), host.directory()::incarnation);
  }

  private void closeGaps(Survey.Item item, List<Copy> copies, boolean stranded) {
    Trim.Builder trim = Gaps.trimFor(item.id(), copies, stranded);
    if (trim.getBeforeOffset() > 0) {
      note(item, Kind.HISTORY, "loses the records before offset " + trim.getBeforeOffset());
    }
    if (trim.getLanesBeforeCount() > 0) {
      note(item, Kind.HISTORY, "loses some of its pending scheduled messages");
    }
    if (acts && !stranded && (trim.getBeforeOffset() > 0 || trim.getLanesBeforeCount() > 0)) {
      calls.call(item.id(), Requests.write(Entry.newBuilder().setTrim(trim)), _ -> {});
    }
  }

  private void note(Survey.Item item, Kind kind, String detail) {
    losses.add(new Losses.Loss(item.name(), kind, detail));
  }

  private boolean takesPart(int node, Map<Integer, Finding> findings) {
    return findings.containsKey(node)
        && host.directory().participant(node, PartitionId.CATALOG) != null;
  }

  private boolean isAlive(int node, List<Holdings> holdings) {
    return host.directory().isUp(node)
        || holdings.stream()
            .flatMap(held -> held.getReachableList().stream())
            .anyMatch(member -> member.getNode() == node);
  }

  private Stream<Integer> nodesOf(String cluster) {
    return host.directory().nodesOf(cluster).stream().map(NodeInfo::getId);
  }
}
