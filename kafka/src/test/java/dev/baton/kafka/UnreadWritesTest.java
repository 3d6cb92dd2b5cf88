package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old leader's port is asked whether it has passed on all of a producer's batches. */
class UnreadWritesTest extends OnFakeRealm {
  @Test
  void itLeavesTimeForABatchThatIsStillOnItsWay() throws Exception {
    realm.stopClock();
    var confirmedAtNanos = new CompletableFuture<Long>();
    try (var distant = new RawClient(realm.old, "distant")) {
      distant.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      realm.skipMs(300);
      distant.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      long askedAtNanos = System.nanoTime();

      realm.run(
          () ->
              realm.old.intake.afterUnreadWrites(
                  "distant".hashCode(), () -> confirmedAtNanos.complete(System.nanoTime())));

      assertThat(Duration.ofNanos(confirmedAtNanos.get() - askedAtNanos))
          .as("its round trip, and a packet that is sent again")
          .isGreaterThan(Duration.ofMillis(500));
    }
  }

  @Test
  void aNodeThatHasLedOnlyBrieflyAwaitsItsPredecessorAndIsAwaitedInTurn() throws Exception {
    realm.stopClock();
    try (var producer = new RawClient(realm.fresh, "app")) {
      producer.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
      realm.move(Samples.TOPIC, 0);
      producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(3).setLeaderEpoch(6));
      producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      var replies = new ArrayList<Runnable>();
      realm.run(() -> realm.fresh.heldReplies = replies);

      producer.send(Samples.produce(0, Samples.batch(1)), 8);
      realm.await(() -> replies.size() == 1);

      assertThat(realm.get(() -> realm.fresh.lastRequest).getBarrier().getBehindWritesAt()).isOne();
      var endWhenConfirmed = new CompletableFuture<Long>();
      realm.run(
          () ->
              realm.fresh.intake.afterUnreadWrites(
                  "app".hashCode(),
                  () -> endWhenConfirmed.complete(realm.log(Samples.TOPIC, 0).endOffset)));
      Thread.sleep(400);
      realm.run(() -> realm.fresh.heldReplies = null);
      realm.run(() -> replies.forEach(Runnable::run));
      assertThat(endWhenConfirmed.get()).isOne();
    }
  }

  @Test
  @ExpectedToFail("The predecessor waits for this node, which therefore does not wait for it")
  void itDoesSoIfThatPredecessorLeadsAgain() throws Exception {
    realm.stopClock();
    try (var producer = new RawClient(realm.fresh, "app")) {
      producer.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
      realm.move(Samples.TOPIC, 0);
      producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(1).setLeaderEpoch(6));
      producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      var replies = new ArrayList<Runnable>();
      realm.run(() -> realm.fresh.heldReplies = replies);

      producer.send(Samples.produce(0, Samples.batch(1)), 8);
      realm.await(() -> replies.size() == 1);

      assertThat(realm.get(() -> realm.fresh.lastRequest).getBarrier().getBehindWritesAt()).isOne();
    }
  }

  @Test
  void itWaitsForNoUploadButThatProducersOwn() throws Exception {
    realm.stopClock();
    var confirmed = new ArrayList<String>();
    try (var uploader = new RawClient(realm.old, "bulk")) {
      uploader.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      uploader.sendBytes(ByteBuffer.allocate(100).putInt(500_000).array());

      for (String id : List.of("bulk", "other")) {
        realm.run(() -> realm.old.intake.afterUnreadWrites(id.hashCode(), () -> confirmed.add(id)));
      }
      realm.await(() -> !confirmed.isEmpty());

      assertThat(realm.get(() -> List.copyOf(confirmed))).containsExactly("other");
    }
  }
}
