package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.KafkaOracle;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes reach an adopted Kafka, so that nothing depends on one that does not. Another speaks
 * for the realm and answers its questions, and it drains if most nodes are better off.
 */
final class KafkaReach implements KafkaOracle {
  /** After this, a question goes to other nodes as well. */
  private static final long HEDGE_MS = 250;

  private static final long PATIENCE_MS = 3_000;

  /** Nodes do not all notice at the same moment that a part of Kafka has gone, or is back. */
  private static final long DRAIN_AFTER_MS = 2_000;

  private final Host host;
  private final Inquiries inquiries;
  private long notAloneAtMs;

  KafkaReach(Host host, Inquiries inquiries) {
    this.host = host;
    this.inquiries = inquiries;
    notAloneAtMs = host.scheduler().nowMs();
  }

  /** Tells the realm how this node stands. */
  void publish(KafkaNotes notes, boolean isUnderWay) {
    long nowMs = host.scheduler().nowMs();
    long betterOff = nodes(KafkaReach::reachesAll).filter(it -> it != host.node()).count();
    if (!isUnderWay || reachesAll(notes) || 2 * betterOff <= nodes(_ -> true).count()) {
      notAloneAtMs = nowMs;
    }
    KafkaNotes own = notes.toBuilder().setDraining(nowMs - notAloneAtMs > DRAIN_AFTER_MS).build();
    NodeState state = host.directory().nodeState();
    if (!state.hasKafka() || !own.equals(state.getKafka())) {
      host.directory().setNodeState(state.toBuilder().setKafka(own));
      host.peers().announceNodeState();
    }
  }

  /** The catalog's leader or, if that has lost Kafka's controller, the first node that has not. */
  int envoy() {
    Route catalog = host.routes().get(PartitionId.CATALOG);
    int leader = catalog == null ? 0 : catalog.getLeader();
    return notesOf(leader).filter(KafkaNotes::getLostController).isPresent()
        ? followers().stream().findFirst().orElse(leader)
        : leader;
  }

  /** The nodes that follow Kafka's metadata, by rising id. */
  List<Integer> followers() {
    return nodes(KafkaReach::follows).toList();
  }

  /** The envoy compares the catalog anyway, while any node can look for topics as cheaply. */
  @Override
  public void ask(KafkaQuestion question, Consumer<Optional<KafkaAnswer>> done) {
    int first = question.getKind() == KafkaQuestion.Kind.TOPICS_EXIST ? host.node() : envoy();
    new Search(question, first, done).start();
  }

  Stream<Problem> problems(boolean isAsClient) {
    var problems = new ArrayList<Problem>();
    if (followers().isEmpty() && nodes(KafkaNotes::getLostController).findAny().isPresent()) {
      problems.add(
          new Problem(
              Adoptions.KAFKA,
              isAsClient
                  ? "no node can read its metadata. Nothing expires, logins end with their lease, and only the partitions that have been cut take writes"
                  : "no node reaches its controller. Nothing expires, logins end with their lease, and writes need most of its brokers, or all that hold their topic",
              "start its "
                  + (isAsClient ? "brokers" : "controllers")
                  + " or mend the links, or run baton abandon kafka if it is lost for good"));
    }
    for (int node : nodes(_ -> true).toList()) {
      KafkaNotes notes = notesOf(node).orElseThrow();
      String drains = notes.getDraining() ? "it drains, as " : "";
      if (notes.getLostController()) {
        problems.add(
            new Problem(
                "node " + node,
                drains
                    + "it has lost Kafka"
                    + (isAsClient ? ": " : "'s controller: ")
                    + notes.getConnection(),
                "mend that link, or the node's properties for Kafka"));
      } else if (notes.getSilentBrokersCount() > 0) {
        problems.add(
            new Problem(
                "node " + node,
                drains + "Kafka's brokers " + notes.getSilentBrokersList() + " do not answer it",
                "mend those links, or start the brokers"));
      }
      if (!notes.getCatalog().isEmpty()) {
        problems.add(
            new Problem(
                Adoptions.KAFKA,
                "the catalog does not follow it, which can hold up expiry and logins: "
                    + notes.getCatalog(),
                "settle that in Kafka"));
      }
      if (!notes.getObjection().isEmpty()) {
        problems.add(
            new Problem(
                Adoptions.KAFKA,
                "no copy and no cut begins: " + notes.getObjection(),
                "see baton check-kafka"));
      }
      if (!notes.getLostTopic().isEmpty()) {
        problems.add(
            new Problem(
                Adoptions.KAFKA,
                "it has deleted topic %s, which Baton keeps, as it has taken its writes; groups that were on Kafka keep their offsets of some seconds before"
                    .formatted(notes.getLostTopic()),
                "release the move and retire Kafka, or delete the topic on Baton too"));
      }
      if (!notes.getStandbys().isEmpty()) {
        problems.add(
            new Problem(
                "node " + node,
                notes.getStandbys() + ", so those cannot go back",
                "start Kafka's brokers, or restart those that have marked a partition as failed"));
      }
      if (!notes.getGroups().isEmpty()) {
        problems.add(
            new Problem(
                Adoptions.KAFKA,
                notes.getGroups(),
                "see to that, and the groups move by themselves"));
      }
    }
    return problems.stream();
  }

  /** For a node that cannot confirm its copy of the catalog. */
  static String remedyForUnconfirmed(NodeDirectory directory) {
    return (directory.nodeState().hasKafka() ? "settle any problem with Kafka, or else " : "")
        + "mend that node's links to the catalog's members, or start them";
  }

  /** Once Kafka is retired, losing it is no problem. */
  Stream<Problem> problemsOfRetired() {
    return nodes(it -> !it.getCatalog().isEmpty())
        .flatMap(node -> notesOf(node).stream())
        .map(it -> new Problem(Adoptions.KAFKA, it.getCatalog(), "replace Kafka by a signpost"));
  }

  private static boolean follows(KafkaNotes notes) {
    return !notes.getLostController() && notes.getConnection().isEmpty();
  }

  private static boolean reachesAll(KafkaNotes notes) {
    return !notes.getLostController() && notes.getSilentBrokersCount() == 0;
  }

  private Stream<Integer> nodes(Predicate<KafkaNotes> such) {
    return host.directory().nodes().stream()
        .map(NodeInfo::getId)
        .filter(it -> notesOf(it).filter(such).isPresent());
  }

  /** Nothing for a node that is down, or runs a release that does not say. */
  private Optional<KafkaNotes> notesOf(int node) {
    return Optional.ofNullable(host.directory().nodeState(node))
        .filter(NodeState::hasKafka)
        .map(NodeState::getKafka);
  }

  /** Takes the first answer to one question. */
  private final class Search {
    private final KafkaQuestion question;
    private final int first;
    private final Consumer<Optional<KafkaAnswer>> done;
    private final List<Scheduler.Timer> timers = new ArrayList<>();
    private int unanswered = 1;
    private boolean widened;
    private boolean ended;

    Search(KafkaQuestion question, int first, Consumer<Optional<KafkaAnswer>> done) {
      this.question = question;
      this.first = first;
      this.done = done;
    }

    void start() {
      timers.add(host.scheduler().after(HEDGE_MS, this::widen));
      timers.add(host.scheduler().after(PATIENCE_MS, () -> end(Optional.empty())));
      ask(first);
    }

    private void widen() {
      if (widened) {
        return;
      }
      widened = true;
      List<Integer> spare =
          followers().stream().filter(it -> it != first && it != host.node()).toList();
      var others = new TreeSet<>(List.of(host.node(), envoy()));
      if (!spare.isEmpty()) {
        others.add(spare.get(host.random().nextInt(spare.size())));
      }
      others.remove(first);
      unanswered += others.size();
      others.forEach(this::ask);
    }

    private void ask(int node) {
      inquiries.ask(
          node, PartitionId.CATALOG, Inquiry.newBuilder().setKafka(question), this::onFinding);
    }

    private void onFinding(Finding finding) {
      if (finding.hasKafka()) {
        end(Optional.of(finding.getKafka()));
        return;
      }
      widen();
      if (--unanswered == 0) {
        end(Optional.empty());
      }
    }

    private void end(Optional<KafkaAnswer> answer) {
      if (!ended) {
        ended = true;
        timers.forEach(Scheduler.Timer::cancel);
        done.accept(answer);
      }
    }
  }
}
