package dev.baton.control.operator;

import dev.baton.control.inquiry.KafkaEnds;
import dev.baton.control.move.KafkaMove;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides whether an adopted Kafka may be switched off for good. A release is final, so an old
 * route can only delay that.
 */
record KafkaRetirement(
    Host host, CatalogCopy catalog, Calls calls, NodeAdopter adopter, List<Risk> accepted) {
  /** Time for the controller to tell the partitions of a small realm. */
  private static final long DETACH_MS = 1_000;

  void retire(Consumer<Reply> done) {
    if (catalog.adoptedKafka().getRetired()) {
      unlessAny(
          Route::hasUpstream,
          "have yet to leave Kafka's leader epochs",
          done,
          () -> done.accept(adopter.side().map(this::verdict).orElse(Replies.OK)));
    } else {
      catalog.confirm(Replies.then(_ -> checkAndRecord(done), done));
    }
  }

  private Reply verdict(Adopter.KafkaSide side) {
    Optional<Integer> better = adopter.otherFollower().filter(_ -> !side.answers());
    if (better.isPresent()) {
      return Replies.of(
          Status.NOT_YET, "this node has lost Kafka's controller; ask node " + better.get());
    }
    return side.lateChange()
        .filter(_ -> !accepted.contains(Risk.CLIENTS))
        .map(it -> Replies.refused(it + "; make it on Baton too, and add --accept clients"))
        .orElse(
            side.listsOwnBrokers()
                ? Replies.of(Status.NOT_YET, "Kafka still sends clients to its own brokers")
                : Replies.OK);
  }

  private void checkAndRecord(Consumer<Reply> done) {
    Move move = catalog.content().move();
    if (!move.getFrom().equals(Adoptions.KAFKA)
        || !Selection.isEverything(move)
        || move.getState() == Move.State.CANCELLED) {
      done.accept(Retirement.notEmptied(Adoptions.KAFKA));
    } else if (move.getHold()) {
      done.accept(Retirement.HELD);
    } else {
      unlessAny(
          route -> !KafkaMove.isReleased(route),
          "still need Kafka",
          done,
          () ->
              ifKafkaIsRead(
                  done, () -> adopter.awaitSide(done, side -> unlessLateGroup(side, done))));
    }
  }

  private void ifKafkaIsRead(Consumer<Reply> failed, Runnable next) {
    if (accepted.contains(Risk.HEALTH)) {
      next.run();
    } else {
      KafkaEnds.read(host, catalog, calls, Replies.then(_ -> next.run(), failed));
    }
  }

  private void unlessLateGroup(Adopter.KafkaSide side, Consumer<Reply> done) {
    side.findLateGroup(
        late ->
            late.filter(_ -> !accepted.contains(Risk.CLIENTS))
                .map(it -> it + "; point its consumers at Baton, or add --accept clients")
                .ifPresentOrElse(
                    it -> done.accept(Replies.of(Status.NOT_YET, it)), () -> record(side, done)));
  }

  /**
   * The digests are taken first, so a change in Kafka is either in the catalog or differs from
   * them.
   */
  private void record(Adopter.KafkaSide side, Consumer<Reply> done) {
    Map<String, Long> digests = side.digests();
    if (!digests.equals(catalog.adoptedKafka().getLastDigestsMap())) {
      var change =
          AdoptionChange.newBuilder()
              .setSetLastDigests(AdoptionChange.Digests.newBuilder().putAllAll(digests));
      adopter.change(change.build(), Replies.then(_ -> retire(done), done));
      return;
    }
    var retire =
        CatalogChange.Retire.newBuilder()
            .setCluster(Adoptions.KAFKA)
            .setCheckedVersion(catalog.version());
    side.whyNeeded()
        .ifPresentOrElse(
            why -> done.accept(Replies.of(Status.NOT_YET, why)),
            () ->
                catalog.change(
                    CatalogChange.newBuilder().setRetire(retire),
                    Replies.then(
                        _ -> host.scheduler().after(DETACH_MS, () -> retire(done)), done)));
  }

  private void unlessAny(
      Predicate<Route> such, String what, Consumer<Reply> notYet, Runnable next) {
    Survey.take(
        host,
        catalog.content(),
        item -> such.test(item.route()) && !item.topic().getDeleting(),
        items -> {
          if (items.isEmpty()) {
            next.run();
          } else {
            notYet.accept(
                Replies.of(
                    Status.NOT_YET,
                    "%d partitions, such as %s, %s"
                        .formatted(items.size(), items.getFirst().name(), what)));
          }
        });
  }
}
