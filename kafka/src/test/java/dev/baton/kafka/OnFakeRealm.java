package dev.baton.kafka;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a realm whose old node leads a topic of two partitions, and a client of it. */
@Timeout(60)
abstract class OnFakeRealm {
  @AutoClose final FakeRealm realm = new FakeRealm();
  @AutoClose RawClient client;

  @BeforeEach
  void connect() throws IOException {
    realm.createTopic(Samples.TOPIC, 2);
    client = new RawClient(realm.old);
  }

  long endOffset(int partition) {
    return realm.get(() -> realm.log(Samples.TOPIC, partition).endOffset);
  }
}
