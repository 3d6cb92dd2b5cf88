package dev.baton.control.operator;

import dev.baton.control.move.FreshCopies;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.CatalogContent;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What plans and statuses say of fronted partitions, by their routes. */
record FrontReview(List<Survey.Item> items) {
  static final String DIRECT_WRITER = "a producer writes directly to Kafka, or did so a moment ago";
  static final String POINT_AT_BATON = "point the topic's producers at Baton, or stop them";
  private static final String NO_WAY_BACK = "the way back is lost: ";
  private static final int NAMED_TOPICS = 5;

  static FrontReview of(CatalogContent catalog, RouteTable routes) {
    return new FrontReview(
        Survey.of(catalog, routes).stream()
            .filter(it -> it.route().getUpstream().getFronted() && !it.topic().getDeleting())
            .toList());
  }

  /** For a move to Baton that selects the partitions for which {@code isTaken} holds. */
  Stream<Check> toCuts(Predicate<Survey.Item> isTaken) {
    return Stream.of(
        Check.of(
            "copies",
            Result.WARNING,
            topics(it -> isTaken.test(it) && isCopying(it))
                .map(it -> it + " have yet to be copied"),
            "all have caught up with Kafka"),
        Check.of(
            "direct writers",
            Result.WARNING,
            topics(it -> isTaken.test(it) && hasDirectWriter(it.route()))
                .map(it -> "%s would wait: %s; %s".formatted(it, DIRECT_WRITER, POINT_AT_BATON)),
            "no producer has lately written directly to Kafka, and any that does will be refused"));
  }

  /** After the release Kafka gets no more records. These are the routes, which may be old. */
  Check toRelease() {
    return Check.of(
        "release",
        Result.BLOCKED,
        Stream.concat(
            topics(it -> Routes.isOnKafka(it.route())).map(it -> it + " are still on Kafka"),
            topics(it -> it.route().getUpstream().getLacksDirectWrites())
                .map(
                    it ->
                        it
                            + " were written on Kafka after their cut, and Baton lacks those records")),
        "Baton has every record");
  }

  /** For a move to Kafka. */
  Check toReturn(Predicate<Survey.Item> isTaken, Result ifLost) {
    return Check.of(
        "write-back",
        ifLost,
        items.stream()
            .filter(it -> isTaken.test(it) && it.route().getUpstream().getDiverged())
            .map(it -> it.name() + " stays on Baton, as " + noWayBack(it.route())),
        "Kafka has had every record at its offset");
  }

  Stream<Problem> problems() {
    return Stream.of(
            topics(FrontReview::isCopying)
                .map(
                    it ->
                        new Problem(
                            Adoptions.KAFKA,
                            it
                                + " are not copied up to date, and take no writes on Baton"
                                + firstFault(),
                            "point no application at Baton before they are")),
            first(it -> it.getPhase() == Upstream.Phase.BROKEN)
                .map(
                    it ->
                        new Problem(
                            it.name(),
                            it.route().getUpstream().getFault(),
                            FreshCopies.remedy(it))),
            first(
                    it ->
                        it.getDiverged()
                            && (!it.getWish().getReleased() || it.getLacksDirectWrites()))
                .map(
                    it ->
                        new Problem(
                            it.name(), noWayBack(it.route()), remedyForNoWayBack(it.route()))))
        .flatMap(it -> it);
  }

  List<String> withDirectWriters() {
    return items.stream()
        .filter(it -> hasDirectWriter(it.route()))
        .map(it -> it.topic().getName())
        .distinct()
        .sorted()
        .limit(MoveStatus.OnKafka.MAX_NAMES)
        .toList();
  }

  /** What keeps some held partition from going back now. */
  Optional<String> obstacleToReturn() {
    return first(Upstream::getDiverged)
        .map(it -> it.name() + ": " + noWayBack(it.route()))
        .findFirst()
        .or(
            () ->
                first(
                        it ->
                            it.getPhase() == Upstream.Phase.ADOPTED
                                && !it.getWish().getReleased()
                                && !it.getFault().isEmpty())
                    .map(
                        it ->
                            it.name()
                                + " is not written back: "
                                + it.route().getUpstream().getFault())
                    .findFirst());
  }

  static boolean hasDirectWriter(Route route) {
    Upstream upstream = route.getUpstream();
    return upstream.getFronted()
        && Routes.isOnKafka(route)
        && upstream.getCaughtUp()
        && !upstream.getQuiet();
  }

  static String noWayBack(Route route) {
    return NO_WAY_BACK + route.getUpstream().getFault();
  }

  static String remedyForNoWayBack(Route route) {
    return route.getUpstream().getLacksDirectWrites()
        ? "stop that producer, read its records from Kafka and write them to Baton, and then release and retire with --accept health"
        : "Baton has every record that was sent to it, so finish the move; consumers on Kafka get no more of this partition, and their groups read again on Baton from where the logs differ";
  }

  private static boolean isCopying(Survey.Item item) {
    Upstream upstream = item.route().getUpstream();
    return upstream.getPhase() == Upstream.Phase.SHADOWING && !upstream.getCaughtUp();
  }

  private String firstFault() {
    return first(it -> it.getPhase() == Upstream.Phase.SHADOWING && !it.getFault().isEmpty())
        .map(it -> " (" + it.name() + ": " + it.route().getUpstream().getFault() + ")")
        .collect(Collectors.joining());
  }

  private Stream<Survey.Item> first(Predicate<Upstream> such) {
    return items.stream().filter(it -> such.test(it.route().getUpstream())).limit(1);
  }

  /** One phrase for all such partitions, if there are any. */
  private Stream<String> topics(Predicate<Survey.Item> such) {
    List<String> names = items.stream().filter(such).map(it -> it.topic().getName()).toList();
    var distinct = new TreeSet<>(names);
    return Stream.of(
            "%d partitions of %s%s"
                .formatted(
                    names.size(),
                    distinct.stream().limit(NAMED_TOPICS).collect(Collectors.joining(", ")),
                    distinct.size() > NAMED_TOPICS
                        ? " and " + (distinct.size() - NAMED_TOPICS) + " more topics"
                        : ""))
        .filter(_ -> !names.isEmpty());
  }
}
