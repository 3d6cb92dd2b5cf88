package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Topic;
import dev.baton.sim.check.Checks;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What all clients share: the way to reach nodes, the checks, and the topics that they have seen.
 */
public final class Clients {
  private static final int PATIENT_TIMEOUT_MS = 5_000;
  private static final int RECONNECT_MS = 100;

  private final Realm realm;
  private final Checks checks;
  private final Dice dice;
  private final Map<PartitionId, String> topicNames = new LinkedHashMap<>();
  private int lastSerial;
  private boolean flaky;
  private int padding;
  private int keys;
  private double replyLossChance;

  public Clients(Realm realm, Checks checks, Dice dice) {
    this.realm = realm;
    this.checks = checks;
    this.dice = dice;
  }

  /**
   * Flaky clients lose some replies, have some requests stuck on their way, and some of them give
   * up early.
   */
  public void setFlaky(boolean flaky) {
    this.flaky = flaky;
    loseReplies(flaky ? 0.02 : 0);
  }

  /** Gives later batches about this size, in place of small ones of all sizes. */
  public void padBatches(int bytes) {
    padding = bytes;
  }

  int nextPadding() {
    return padding > 0 ? padding : dice.spread(1, 800);
  }

  /** Gives later records one of so many keys. A few are far busier than the rest. */
  public void drawKeysFrom(int count) {
    keys = count;
  }

  /** Empty unless keys are drawn. */
  List<String> nextKeys(int records) {
    return keys == 0 ? List.of() : Stream.generate(this::nextKey).limit(records).toList();
  }

  private String nextKey() {
    return dice.chance(0.01) ? "" : (dice.chance(0.2) ? "-k" : "k") + dice.spread(1, keys);
  }

  public void loseReplies(double chance) {
    replyLossChance = chance;
  }

  public Connection connectTo(Incarnation server) {
    boolean hasty = flaky && dice.chance(0.7);
    return new Connection(this, server, hasty ? dice.spread(20, 3_000) : PATIENT_TIMEOUT_MS);
  }

  public Connection connectTo(Incarnation server, int timeoutMs) {
    return new Connection(this, server, timeoutMs);
  }

  /** Connects to any node that serves, as soon as there is one. */
  public void connect(Consumer<Connection> connected) {
    List<Incarnation> serving = realm.serving();
    if (serving.isEmpty()) {
      realm.timeline().afterMs(RECONNECT_MS, () -> connect(connected));
    } else {
      connected.accept(connectTo(dice.pick(serving)));
    }
  }

  /** Notes a topic that some node's catalog has shown. From now on it must not vanish. */
  public void discover(Topic topic) {
    for (int index = 0; index < topic.getFirstLegsCount(); index++) {
      var partition = new PartitionId(topic.getNumber(), index);
      topicNames.put(partition, topic.getName());
      checks.swaps.startsOn(partition, Routes.nodes(topic.getFirstLegs(index)));
    }
  }

  /** The partitions seen so far, but for those that somebody has asked to delete. */
  public List<PartitionId> partitions() {
    List<PartitionId> partitions = new ArrayList<>(topicNames.keySet());
    partitions.removeIf(checks.errors::isDoomed);
    return partitions;
  }

  public String topicName(PartitionId partition) {
    return topicNames.getOrDefault(partition, "");
  }

  /** A number that no other client has drawn. */
  int nextSerial() {
    return ++lastSerial;
  }

  boolean stallsRequest() {
    return flaky && dice.chance(0.02);
  }

  boolean losesReply() {
    return dice.chance(replyLossChance);
  }

  Realm realm() {
    return realm;
  }

  public Checks checks() {
    return checks;
  }

  Dice dice() {
    return dice;
  }
}
