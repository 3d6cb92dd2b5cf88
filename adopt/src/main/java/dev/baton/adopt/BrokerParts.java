package dev.baton.adopt;

import dev.baton.adopt.envoy.Envoy;
import dev.baton.adopt.envoy.Outlook;
import dev.baton.adopt.importer.GroupImport;
import dev.baton.adopt.importer.Importer;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.standby.StandbyPort;
import dev.baton.adopt.standby.Standbys;
import dev.baton.adopt.survey.KafkaSurvey;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.proto.KafkaNotes;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node runs to be one of Kafka's brokers. */
final class BrokerParts implements Parts {
  private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);

  final StandbyPort standbyPort;
  final GroupImport groups;
  private final KafkaCluster kafka;
  private final KafkaSurvey survey;
  private final Outlook outlook;
  private final Envoy envoy;
  private final KafkaRelay relay;
  private final Importer importer;
  private Optional<String> lateChange = Optional.empty();

  BrokerParts(
      Broker broker, Adopter adopter, KafkaCluster kafka, OwnListeners listeners, Executor loop) {
    this.kafka = kafka;
    survey = new KafkaSurvey(kafka);
    relay = new KafkaRelay(kafka);
    var standbys = new Standbys(broker.scheduler());
    standbyPort = new StandbyPort(broker, standbys);
    importer = Importer.start(broker, adopter, kafka, standbys, loop);
    groups = new GroupImport(broker, adopter, kafka, relay, importer);
    outlook =
        new Outlook(
            broker, adopter, kafka, survey, groups::routeOf, Optional.empty(), listeners, loop);
    adopter.attach(outlook);
    envoy = new Envoy(broker, adopter, kafka, outlook, listeners, loop);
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
    notes.setCatalog(envoy.refusal());
    importer.laggingStandbys().ifPresent(notes::setStandbys);
    outlook.unfitLogins().ifPresent(notes::setLogins);
    groups.obstacle().ifPresent(notes::setGroups);
    Optional<String> late = outlook.lateChange();
    if (!late.equals(lateChange)) {
      late.ifPresent(LOG::warn);
    }
    lateChange = late;
  }

  @Override
  public CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender) {
    return relay.send(request, version, sender);
  }

  @Override
  public void close() {
    envoy.stop();
    importer.close();
    groups.close();
    survey.close();
    kafka.close();
  }
}
