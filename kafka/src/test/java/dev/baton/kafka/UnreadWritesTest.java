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
