package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import dev.baton.kafka.listener.PortSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes that a node passes on to an adopted Kafka. */
class RelayedChangesTest {
  private final List<Sender> senders = new CopyOnWriteArrayList<>();
  private final CompletableFuture<ApiMessage> kafkasAnswer = new CompletableFuture<>();
  private final FakeRealm realm =
      new FakeRealm(
          false,
          OnSecuredRealm.withLogins(PortSettings.DEFAULT_LEASE_MS),
          Optional.of(new Kafka()));

  @BeforeEach
  void adopt() {
    realm.run(() -> realm.access.apply(OnSecuredRealm.ROOT));
    realm.beginAdoption();
  }

  @AfterEach
  void stop() {
    realm.close();
  }

  @Test
  void theRelayCanTellThatItsClientHasHungUp() throws Exception {
    try (var client = logIn()) {
      client.send(new DeleteTopicsRequestData().setTopicNames(List.of("orders")), 5);
      realm.await(() -> !senders.isEmpty());
      assertThat(senders.getFirst().isWaiting()).isTrue();
    }
    realm.awaitConnections(realm.old, 0);

    assertThat(senders.getFirst().isWaiting()).isFalse();
  }

  @Test
  void aRevocationIsAcknowledgedOnceTheCatalogHasIt() throws Exception {
    try (var client = revokeWhileTheCatalogIsBehind()) {
      realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.OK));

      assertThat(client.receive(DeleteAclsResponseData.class)).isEqualTo(kafkasAnswer.join());
    }
  }

  @Test
  void aRevocationThatTheCatalogDoesNotGetIsNeverAcknowledged() throws Exception {
    try (var client = revokeWhileTheCatalogIsBehind()) {
      realm.skipMs(11_000);

      assertThat(client.receive(DeleteAclsResponseData.class).filterResults())
          .extracting(it -> Errors.forCode(it.errorCode()))
          .containsExactly(Errors.REQUEST_TIMED_OUT);
    }
  }

  private RawClient logIn() throws Exception {
    var client = new RawClient(realm.old);
    var login = OnSecuredRealm.tryPlain(client, "\0root\0" + OnSecuredRealm.PASSWORD);
    assertThat(login.errorCode()).isZero();
    return client;
  }

  private RawClient revokeWhileTheCatalogIsBehind() throws Exception {
    var client = logIn();
    var asked = new AtomicBoolean();
    client.send(
        new DeleteAclsRequestData()
            .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY))),
        2);
    realm.await(() -> !senders.isEmpty());
    realm.run(
        () ->
            realm.old.confirmation =
                done -> {
                  asked.set(true);
                  done.accept(Replies.of(Status.NOT_YET));
                });
    kafkasAnswer.complete(new DeleteAclsResponseData());
    realm.await(asked::get);
    return client;
  }

  private final class Kafka extends AdoptedLeadersTest.AnyBroker {
    @Override
    public CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender) {
      senders.add(sender);
      return kafkasAnswer;
    }
  }
}
