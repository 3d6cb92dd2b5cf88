package dev.baton.adopt.survey;

import static dev.baton.adopt.survey.Objections.check;

import dev.baton.adopt.fence.Fences;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.BrokerQuestions.Writer;
import dev.baton.adopt.survey.KafkaSurvey.Outcome;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;

/** The part of a {@link KafkaSurvey} that differs where Baton is only a client. */
record ClientSurvey(BrokerQuestions questions, OldFormats oldFormats, KafkaSettings settings) {
  /** A broker that refuses a question for want of a right is named by the check of the rights. */
  CompletableFuture<Outcome> examine(KafkaView view, List<KafkaPartition> taken, long wallClockMs) {
    var transactions = questions.transactionalIds(view.liveBrokers());
    var groups = questions.groups(view.liveBrokers());
    // Kafka 2.8 gives only one group's offsets at a time.
    var commits = groups.thenCompose(it -> questions.commits(view.liveBrokers(), it, 1));
    var writers = questions.writers(view.liveBrokers(), taken);
    var formats = oldFormats.among(taken, view);
    var sizes = questions.sizes(view.liveBrokers());
    var rights = new ClientRights(Fences.principalOf(settings)).check(questions.toBrokers(), view);
    return CompletableFuture.allOf(transactions, commits, writers, formats, sizes, rights)
        .thenApply(
            _ -> {
              var checks = new ArrayList<>(rights.join());
              boolean hasRights = checks.stream().noneMatch(it -> it.result() == Result.BLOCKED);
              Optional<String> silent =
                  groups
                      .join()
                      .firstMissing()
                      .or(() -> writers.join().firstMissing().filter(_ -> hasRights));
              checks.add(
                  check(
                      "brokers",
                      silent.stream(),
                      "all " + view.liveBrokers().size() + " that are up answer"));
              if (hasRights) {
                checks.add(
                    KafkaSurvey.transactional(
                            withUnlisted(transactions.join(), writers.join()),
                            writers.join(),
                            wallClockMs)
                        .toTopics());
                checks.add(KafkaSurvey.ofGroups(groups.join(), commits.join(), Stream.empty()));
                checks.add(
                    Check.of(
                        "members",
                        Result.WARNING,
                        withMembers(groups.join())
                            .map(
                                "group '%s' still has members on Kafka; point them at Baton, or stop them"
                                    ::formatted),
                        "no group has members on Kafka"));
                checks.add(KafkaSurvey.formats(formats.join()));
              }
              checks.add(
                  Check.of(
                      "quotas",
                      Result.WARNING,
                      KafkaSurvey.droppedQuotas(view),
                      "Baton enforces the quotas that Kafka shows"));
              return new Outcome(
                  checks,
                  KafkaSurvey.largest(sizes.join()),
                  commits.join().byPartition(),
                  formats.join().unread());
            });
  }

  /** Kafka 2.8 lists no transactions, and later ones only those that the user may describe. */
  private static Answers<Map<Long, String>> withUnlisted(
      Answers<Map<Long, String>> listed, Answers<List<Writer>> writers) {
    var ids = new HashMap<Long, String>();
    writers.given().values().stream()
        .flatMap(List::stream)
        .filter(Writer::hasMarker)
        .forEach(it -> ids.put(it.producer().producerId(), "" + it.producer().producerId()));
    listed
        .given()
        .put(-1, ids); // The lowest key, so that the brokers' names replace these numbers.
    return listed;
  }

  /** Baton's own membership, by which it holds a group that it has taken, has another type. */
  static Stream<String> withMembers(Answers<List<ListedGroup>> groups) {
    return groups.given().values().stream()
        .flatMap(List::stream)
        .filter(
            it ->
                !Set.of("Empty", "Dead").contains(it.groupState())
                    && !it.protocolType().equals(Fences.GROUP_PROTOCOL))
        .map(ListedGroup::groupId)
        .sorted();
  }
}
