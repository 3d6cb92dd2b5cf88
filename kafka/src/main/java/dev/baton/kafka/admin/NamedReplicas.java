package dev.baton.kafka.admin;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Reassignments;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.requests.ApiError;

/** Takes the replicas that one request names for partitions to the core. */
final class NamedReplicas {
  /** Runs on the protocol loop, with all the nodes of each new partition. */
  interface Creation {
    void make(Broker.Topics topics, List<List<Integer>> nodes, Consumer<Reply> done);
  }

  private record OfTopic(
      Topic topic, Map<Integer, List<Integer>> asked, Map<Integer, Reply> replies) {}

  private final Mirror mirror;
  private final Sender sender;
  private final Map<Integer, OfTopic> byTopic = new LinkedHashMap<>();
  private final List<Runnable> outcomes = new ArrayList<>();

  NamedReplicas(Mirror mirror, Sender sender) {
    this.mirror = mirror;
    this.sender = sender;
  }

  /** Throws Kafka's error for a list that no cluster could take. */
  void check(List<Integer> nodes) {
    if (nodes.isEmpty() || Set.copyOf(nodes).size() < nodes.size()) {
      throw new InvalidReplicaAssignmentException("Name at least one replica, and none twice");
    }
  }

  /** For new partitions. If it is {@code dry}, it only finds out whether they could be made. */
  void create(
      List<List<Integer>> asked, int factor, boolean dry, Creation creation, Consumer<Reply> done) {
    asked.forEach(this::check);
    if (asked.stream().anyMatch(nodes -> nodes.size() != factor)) {
      throw new InvalidReplicaAssignmentException(
          "Each partition must have " + factor + " replicas");
    }
    mirror.<Reply>ask(
        (core, answer) -> {
          Broker.Topics topics = core.topics().onBehalfOf(sender);
          core.reassignments(sender)
              .complete(
                  asked,
                  dry
                      ? _ -> answer.accept(Replies.OK)
                      : nodes -> creation.make(topics, nodes, answer),
                  answer);
        },
        done);
  }

  /** Of two lists for one partition the last counts, as in Kafka. */
  void add(Topic topic, int index, List<Integer> nodes, Consumer<ApiError> outcome) {
    OfTopic wishes =
        byTopic.computeIfAbsent(
            topic.getNumber(), _ -> new OfTopic(topic, new HashMap<>(), new HashMap<>()));
    wishes.asked.put(index, nodes);
    outcomes.add(() -> outcome.accept(Outcomes.errorOf(requireNonNull(wishes.replies.get(index)))));
  }

  /** Gives each partition that was added its outcome, and then runs {@code done}. */
  void reassign(Runnable done) {
    mirror.<Reply>ask(
        (core, answer) ->
            reassignRest(core, core.reassignments(sender), byTopic.values().iterator(), answer),
        _ -> {
          outcomes.forEach(Runnable::run);
          done.run();
        });
  }

  private static void reassignRest(
      Broker core, Reassignments admin, Iterator<OfTopic> rest, Consumer<Reply> done) {
    if (!rest.hasNext()) {
      done.accept(Replies.OK);
      return;
    }
    OfTopic next = rest.next();
    admin.reassign(
        next.topic,
        next.asked,
        replies -> {
          next.replies.putAll(replies);
          core.scheduler().soon(() -> reassignRest(core, admin, rest, done));
        });
  }
}
