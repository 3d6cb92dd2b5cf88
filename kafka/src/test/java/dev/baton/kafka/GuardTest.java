package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BrokenInvariant;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.junit.jupiter.api.Test;

/** What a failure costs that comes while a client's own data is handled. */
class GuardTest extends OnFakeRealm {
  @Test
  void aLibrarysIllegalStateCostsOnlyTheConnection() throws Exception {
    realm.run(() -> realm.old.callFailure = new IllegalStateException("odd input"));

    client.send(new HeartbeatRequestData(), 4);

    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(realm.failures).isEmpty();
  }

  @Test
  void aBrokenInvariantHaltsTheNode() throws Exception {
    var bug = new BrokenInvariant("half way through a change");
    realm.run(() -> realm.old.callFailure = bug);

    client.send(new HeartbeatRequestData(), 4);

    realm.await(() -> !realm.failures.isEmpty());
    assertThat(realm.failures.removeFirst()).isSameAs(bug);
  }
}
