package dev.baton.control.operator;

import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Losses.Kind;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.UnheardNode;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One round of doing without an adopted Kafka that is lost for good. The catalog retires it, and
 * the controller then has each partition go on with what Baton has. The caller repeats it until
 * nothing is left.
 */
record KafkaAbandonment(
    Host host, CatalogCopy catalog, NodeAdopter adopter, AbandonRequest request) {
  /** Kafka's nodes are known by their addresses, and the operator gives one word for all. */
  private static final int ID_OF_ALL = 0;

  void run(Consumer<Losses> done, Consumer<Reply> failed) {
    catalog.confirm(
        Replies.then(
            _ ->
                Survey.take(
                    host,
                    catalog.content(),
                    item -> item.route().hasUpstream() && !item.topic().getDeleting(),
                    items -> giveUp(items, done, failed)),
            failed));
  }

  private void giveUp(List<Survey.Item> items, Consumer<Losses> done, Consumer<Reply> failed) {
    AdoptedKafka kafka = catalog.adoptedKafka();
    var word = new OperatorsWord(request.stopped(), nodesOf(kafka));
    boolean isOver = kafka.getRetired() && items.isEmpty();
    var found = new Losses(Adoptions.KAFKA, isOver, false, losses(kafka, items), word.needed());
    if (isOver || kafka.getAbandoned()) {
      done.accept(found);
    } else if (adopter.side().filter(Adopter.KafkaSide::answers).isPresent()) {
      failed.accept(
          Replies.refused(
              "Kafka is not lost: %s"
                  .formatted(
                      Adoptions.isAsClient(kafka)
                          ? "its brokers answer"
                          : "its controller answers")));
    } else if (adopter.otherFollower().isPresent()) {
      // That node may have yet to say that it has lost Kafka too.
      failed.accept(
          Replies.of(
              Status.NOT_YET,
              "Kafka is not lost: it answers node " + adopter.otherFollower().get()));
    } else if (!request.acceptLoss()) {
      done.accept(found);
    } else if (!Replies.isOk(word.verdict())) {
      failed.accept(word.verdict());
    } else {
      catalog.change(
          CatalogChange.newBuilder().setAdoption(AdoptionChange.newBuilder().setAbandon(true)),
          Replies.then(_ -> done.accept(found), failed));
    }
  }

  static List<Losses.Loss> losses(AdoptedKafka kafka, List<Survey.Item> items) {
    var losses = new ArrayList<Losses.Loss>();
    items.stream().filter(it -> Routes.isOnKafka(it.route())).forEach(it -> losses.add(lossOf(it)));
    if (Adoptions.hasGroupsOnKafka(kafka)) {
      losses.add(
          Losses.Loss.of(
              "(groups)",
              Kind.EVERYTHING,
              (kafka.getImportedGroupPartitionsCount() == 0 && !Adoptions.isAsClient(kafka)
                      ? "every group"
                      : "each group that has yet to be imported")
                  + " loses its committed offsets, and starts by auto.offset.reset"));
    }
    if (!kafka.getRetired()) {
      losses.add(
          Losses.Loss.of(
              Losses.UNKNOWN_PARTITIONS,
              Kind.EVERYTHING,
              "all changes of topics, users and ACLs since Baton last heard from Kafka"));
    }
    return losses;
  }

  private static Losses.Loss lossOf(Survey.Item item) {
    Upstream upstream = item.route().getUpstream();
    if (upstream.getPhase() == Upstream.Phase.SHADOWING
        && (upstream.getFronted()
            ? !upstream.hasWish()
            : !upstream.hasKafkaLeader() && item.route().getLeaderEpoch() == 0)) {
      return Losses.Loss.of(item.name(), Kind.EVERYTHING, "was never copied, and starts empty");
    }
    String copy =
        switch (upstream.getPhase()) {
          case BROKEN -> "a copy that is broken: " + upstream.getFault();
          case SHADOWING ->
              upstream.getCaughtUp() ? "a copy that was near Kafka's end" : "an unfinished copy";
          case PROVED, RETURNED, ADOPTED, UNRECOGNIZED -> "a copy that was changing sides";
        };
    return Losses.Loss.of(item.name(), Kind.LATEST_WRITES, "goes on after a gap, from " + copy);
  }

  private List<UnheardNode> nodesOf(AdoptedKafka kafka) {
    var addresses =
        new TreeSet<>(adopter.side().map(Adopter.KafkaSide::brokerAddresses).orElse(List.of()));
    Stream.of("bootstrap.servers", "bootstrap.controllers")
        .flatMap(key -> Stream.of(kafka.getPropertiesOrDefault(key, "").split(",", -1)))
        .map(address -> address.replaceFirst(".*://", "").strip())
        .filter(address -> !address.isEmpty())
        .forEach(addresses::add);
    return addresses.stream()
        .map(address -> new UnheardNode(ID_OF_ALL, address, address, null))
        .toList();
  }
}
