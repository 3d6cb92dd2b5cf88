package dev.baton.sim;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Trim;
import dev.baton.core.proto.Upstream;
import dev.baton.sim.adoption.Adoption;
import dev.baton.sim.adoption.KafkaLog;
import dev.baton.sim.adoption.ModelKafka;
import dev.baton.sim.adoption.ModelKafka.Parcel;
import dev.baton.sim.adoption.Tag;
import dev.baton.sim.adoption.Writer;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The stage for a realm that adopts a model of Kafka as a client. */
abstract class FrontStories extends Stories {
  private static final long PRODUCER = Adoptions.FIRST_PRODUCER_ID + 12_345;

  final List<Parcel> delayed = new ArrayList<>();
  Adoption stage;
  ModelKafka kafka;
  KafkaLog log;

  /** Kafka has three batches, which Baton has copied. */
  void front(Map<String, String> configs) {
    front(configs, FeatureLevel.LATEST);
  }

  void front(Map<String, String> configs, int featureLevel) {
    long seed = Long.getLong("baton.story.seed", 1);
    scenario = Scenario.unbooted(seed, Layout.roomy(4, 0));
    scenario.realm().foundAt(featureLevel);
    stage = new Adoption(scenario, new Dice(seed), 1, configs);
    realm = scenario.realm();
    wires = realm.wires();
    kafka = stage.kafka();
    partition = stage.partitions().getFirst();
    log = kafka.log(partition);
    for (int i = 0; i < 3; i++) {
      stage.writeDirectly(partition, _ -> {});
    }
    scenario.runFor(100);
    stage.front(partition);
  }

  void cut() {
    stage.cut(partition);
  }

  void giveBack() {
    stage.front(partition);
  }

  void release() {
    stage.release(partition);
  }

  Upstream upstream() {
    return stage.upstream(partition);
  }

  List<Writer> steadyWriters() {
    return Stream.of(
            stage.idempotentWriter(partition),
            stage.idempotentWriter(partition),
            stage.plainWriter(partition),
            stage.plainWriter(partition))
        .map(it -> it.writeEvery(50))
        .toList();
  }

  /** To a node that has no seat. */
  void handOver() {
    long leg = route().getLeg().getNumber();
    var nodes = new ArrayList<>(Routes.nodes(route().getLeg()));
    nodes.set(0, realm.allBut(members()).getFirst().id());
    stage.sendPlan(partition, nodes);
    scenario.runUntil(
        "the handoff", () -> route().getLeg().getNumber() > leg && !route().getUnreleased());
  }

  void delay(Predicate<Parcel> which) {
    kafka.intercept(it -> which.test(it) && delayed.add(it));
  }

  static Records batch(int sequence) {
    ByteString payload = new Tag(0, sequence, 1).payload(PRODUCER, 0, sequence);
    return Records.newBuilder()
        .setProducerId(PRODUCER)
        .setFirstSequence(sequence)
        .setCount(1)
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload))
        .build();
  }

  Reply send(int sequence) {
    return send(batch(sequence));
  }

  Reply send(Records batch) {
    return stage.call(partition, Requests.write(Entry.newBuilder().setRecords(batch)));
  }

  Reply compare() {
    return callLeader(Requests.COMPARE_WITH_KAFKA);
  }

  Reply deleteBefore(long offset) {
    var trim = Trim.newBuilder().setBeforeOffset(offset);
    return stage.call(partition, Requests.write(Entry.newBuilder().setTrim(trim)));
  }
}
