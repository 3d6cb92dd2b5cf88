package dev.baton.adopt.survey;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.model.AdoptedProperties;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.internals.SecurityUtils;

/**
 * Asks Kafka what Baton's user may do, where Baton is only its client. Kafka's lists leave out what
 * the user may not see, so it also asks about a topic and a group that do not exist.
 */
record ClientRights(Optional<String> principal) {
  private static final String NOTHING = "baton-checks-its-rights";

  private static final List<AclOperation> ON_TOPICS = List.of(READ, WRITE, DESCRIBE_CONFIGS);

  /** The result never fails. */
  CompletableFuture<List<Check>> check(KafkaLink link, KafkaView view) {
    Node broker =
        Objects.requireNonNull(view.broker(view.polled().orElseThrow().informant())).node();
    var cluster =
        link.send(
            broker,
            new DescribeClusterRequest.Builder(
                new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(true)));
    var topics =
        link.send(
            broker,
            new MetadataRequest.Builder(
                new MetadataRequestData()
                    .setTopics(null)
                    .setIncludeTopicAuthorizedOperations(true)));
    var anyTopic = link.send(broker, new MetadataRequest.Builder(List.of(NOTHING), false));
    // Kafka checks the right first, so any broker will do.
    var anyGroup =
        link.send(
            broker,
            new HeartbeatRequest.Builder(
                new HeartbeatRequestData().setGroupId(NOTHING).setMemberId(NOTHING)));
    return CompletableFuture.allOf(cluster, topics, anyTopic, anyGroup)
        .thenApply(
            _ ->
                checks(
                    view,
                    ((DescribeClusterResponseData) cluster.join().data())
                        .clusterAuthorizedOperations(),
                    Stream.concat(
                        onTopics((MetadataResponseData) topics.join().data(), anyTopic.join()),
                        onGroups(anyGroup.join()))))
        .exceptionally(
            failure ->
                List.of(
                    new Check(
                        "brokers",
                        Result.BLOCKED,
                        "Kafka's node %d does not say what Baton's user may do: %s; Baton needs Kafka 2.8 or later"
                            .formatted(broker.id(), Answers.why(failure)))));
  }

  private List<Check> checks(KafkaView view, int onCluster, Stream<String> others) {
    Stream<String> ofCluster =
        Objections.when(
            !allows(onCluster, DESCRIBE), lacks(List.of(DESCRIBE), "the cluster", "--cluster"));
    String unfenced =
        "so Baton cannot shut other producers out of a topic, and one that writes to Kafka after its cut loses those records. Take their access away yourself";
    boolean hasAcls = ServerConfigs.ofInformant(view).hasAuthorizer();
    return List.of(
        Objections.check(
            "rights",
            Stream.concat(ofCluster, others),
            "Baton's user may read and write all of Kafka"),
        Check.of(
            "fence",
            Result.WARNING,
            Stream.concat(
                Objections.when(
                    !hasAcls || principal.isEmpty(),
                    hasAcls
                        ? "Kafka does not say under which name it knows Baton, %s, or add the line %s=User:NAME to the file"
                            .formatted(unfenced, AdoptedProperties.PRINCIPAL)
                        : "Kafka has no authorizer, " + unfenced),
                Objections.when(
                    hasAcls && !allows(onCluster, ALTER),
                    "Baton's user lacks Alter on the cluster, %s, or run %s --cluster --operation Alter"
                        .formatted(unfenced, allow()))),
            "ACLs can shut other producers out, but for Kafka's super users; from the first cutover on, change ACLs through Baton, as Kafka ignores a change that the fence has made already"),
        Check.of(
            "brokers' configs",
            Result.WARNING,
            Objections.when(
                !allows(onCluster, DESCRIBE_CONFIGS),
                "Kafka's quotas and its defaults for new topics are left behind, as "
                    + lacks(List.of(DESCRIBE_CONFIGS), "the cluster", "--cluster")),
            "Baton can read Kafka's defaults and quotas"));
  }

  private Stream<String> onTopics(MetadataResponseData all, AbstractResponse ofNothing) {
    if (ofNothing.errorCounts().containsKey(Errors.TOPIC_AUTHORIZATION_FAILED)) {
      return Stream.of(
          lacks(ON_TOPICS, "all topics, so some may be hidden from it", "--topic '*'"));
    }
    var missing = EnumSet.noneOf(AclOperation.class);
    var names = new TreeSet<String>();
    for (var topic : all.topics()) {
      for (AclOperation needed : ON_TOPICS) {
        if (!topic.isInternal() && !allows(topic.topicAuthorizedOperations(), needed)) {
          missing.add(needed);
          names.add(topic.name());
        }
      }
    }
    return names.stream()
        .limit(1)
        .map(
            first ->
                lacks(
                        missing,
                        "%d topics, such as %s".formatted(names.size(), first),
                        "--topic '*'")
                    + ", and delete any ACL that denies it");
  }

  private Stream<String> onGroups(AbstractResponse ofNothing) {
    return Objections.when(
        ofNothing.errorCounts().containsKey(Errors.GROUP_AUTHORIZATION_FAILED),
        lacks(List.of(READ), "all groups", "--group '*'"));
  }

  private static boolean allows(int granted, AclOperation operation) {
    return (granted & (1 << operation.code())) != 0;
  }

  private String allow() {
    return "kafka-acls.sh --add --allow-principal '%s'".formatted(principal.orElse("User:NAME"));
  }

  private String lacks(Collection<AclOperation> operations, String what, String option) {
    List<String> names = operations.stream().map(SecurityUtils::operationName).toList();
    return "Baton's user lacks %s on %s; run %s %s --operation %s"
        .formatted(
            String.join(", ", names), what, allow(), option, String.join(" --operation ", names));
  }
}
