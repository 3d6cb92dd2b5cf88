package dev.baton.adopt;

import dev.baton.adopt.envoy.ClientEnvoy;
import dev.baton.adopt.envoy.Outlook;
import dev.baton.adopt.envoy.RetentionChanges;
import dev.baton.adopt.envoy.TopicDeletions;
import dev.baton.adopt.fence.Fences;
import dev.baton.adopt.importer.ClientSource;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.survey.KafkaSurvey;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Sender;
import dev.baton.core.proto.KafkaNotes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** What a node runs to be a client of Kafka. */
final class ClientParts implements Parts {
  private final KafkaCluster kafka;
  private final KafkaSurvey survey;
  private final KafkaRelay relay;
  private final Outlook outlook;
  private final TopicDeletions deletions;
  private final RetentionChanges retention;

  private final Fences fences;
  private final ClientEnvoy envoy;
  private final Adopter adopter;
  private CompletableFuture<List<String>> listing = CompletableFuture.completedFuture(List.of());
  private List<String> listed = List.of();

  /** A relayed change has Baton's rights on Kafka, so this node must have checked the client's. */
  private volatile Optional<String> unfitLogins = Optional.of("this node has just connected");

  ClientParts(
      Broker broker, Adopter adopter, KafkaCluster kafka, OwnListeners listeners, Executor loop) {
    this.kafka = kafka;
    this.adopter = adopter;
    survey = new KafkaSurvey(kafka);
    relay = new KafkaRelay(kafka);
    fences = new Fences(broker, adopter, kafka, loop);
    outlook =
        new Outlook(
            broker,
            adopter,
            kafka,
            survey,
            _ -> Optional.empty(),
            Optional.of(fences.groups()),
            listeners,
            loop);
    adopter.attach(outlook);
    adopter.attach(new ClientSource(broker, kafka, loop));
    deletions = new TopicDeletions(broker, adopter, kafka, loop);
    retention = new RetentionChanges(broker, adopter, kafka, loop);
    envoy = new ClientEnvoy(broker, adopter, kafka, outlook, fences.writers(), fences.groups());
    envoy.start();
  }

  @Override
  public KafkaCluster kafka() {
    return kafka;
  }

  @Override
  public KafkaRelay relay() {
    return relay;
  }

  @Override
  public void addNotes(KafkaNotes.Builder notes) {
    unfitLogins = outlook.unfitLogins();
    unfitLogins.ifPresent(notes::setLogins);
    fences.groupTrouble().ifPresent(notes::setGroups);
    if (adopter.isEnvoy()) {
      notes.addAllGroupsWithMembers(groupsWithMembers());
    }

    envoy.addNotes(notes);
  }

  /** As of the last answer. Asking keeps it fresh. */
  private List<String> groupsWithMembers() {
    if (listing.isDone()) {
      listed = listing.join();
      listing = survey.groupsWithMembers();
    }
    return listed.stream().limit(MoveStatus.OnKafka.MAX_NAMES).toList();
  }

  @Override
  public CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender) {
    Optional<String> unfit = unfitLogins;
    if (unfit.isPresent()) {
      return CompletableFuture.failedFuture(new KafkaException(unfit.get()));
    }
    Supplier<CompletableFuture<ApiMessage>> onKafka = () -> relay.send(request, version, sender);
    return switch (request) {
      case DeleteTopicsRequestData _ -> deletions.onBothSides(onKafka, sender);
      case AlterConfigsRequestData _, IncrementalAlterConfigsRequestData _ ->
          retention.onBothSides(request, onKafka, sender);
      case CreateAclsRequestData it -> fences.aclRequests().create(it, onKafka);
      case DeleteAclsRequestData it -> fences.aclRequests().delete(it, onKafka);
      default -> onKafka.get();
    };
  }

  @Override
  public void close() {
    envoy.stop();
    fences.close();
    survey.close();
    kafka.close();
  }
}
