package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

/** An old leader's port is asked whether it has passed on all of a producer's batches. */
class UnreadWritesTest extends OnFakeRealm {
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
