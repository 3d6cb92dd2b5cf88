package dev.baton.kafka;

import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Status;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.login.Credentials;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevocationTest extends OnSecuredRealm {
  private static final String ORDERS = Samples.TOPIC;

  @AutoClose RawClient root;
  @AutoClose RawClient ann;

  @BeforeEach
  void connect() throws IOException {
    allow(READ, TOPIC, ORDERS);
    allow(WRITE, TOPIC, ORDERS);
    root = logIn("root");
    ann = logIn("ann");
  }

  @Test
  void aWaitingPollGetsNothingThatIsWrittenAfterTheRevocation() throws Exception {
    ann.send(fetch(0), BY_NAME);
    realm.await(() -> realm.old.endOffsetLookups > 0);

    revoke(READ, TOPIC, ORDERS);
    write(root, 0, batch(1));

    assertThat(ann.isClosedByBroker()).isTrue();
  }

  @Test
  void recordsThatWereReadInVainGiveBackTheirRoom() throws Exception {
    int batchBytes = 15 << 20;
    realm.run(() -> realm.create(ORDERS, 2, Map.of("max.message.bytes", "16777216")));
    write(root, 1, batch(batchBytes));
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.heldReads = held);
    List<RawClient> revoked = new ArrayList<>();
    while (realm.get(() -> realm.old.bytesRead) < Limits.NODE_READ_BYTES) {
      revoked.add(logIn("ann"));
      revoked.getLast().send(fetch(0, 0), BY_NAME);
      realm.await(() -> held.size() == revoked.size());
    }

    revoke(READ, TOPIC, ORDERS);
    realm.run(
        () -> {
          realm.old.heldReads = null;
          held.forEach(Runnable::run);
        });

    assertThat(Samples.records(root.call(fetch(0, 0), BY_NAME, FetchResponseData.class)))
        .containsExactly("1@0");
    for (RawClient each : revoked) {
      each.close();
    }
  }

  @Test
  void aFetchSessionEndsWithTheRightThatItWasOpenedWith() throws IOException {
    var opening = fetch(0).setSessionEpoch(0).setMaxWaitMs(0);
    int session = ann.call(opening, BY_NAME, FetchResponseData.class).sessionId();
    assertThat(session).isNotZero();
    write(root, 0, batch(1));

    revoke(READ, TOPIC, ORDERS);
    ann.send(new FetchRequestData().setSessionId(session).setSessionEpoch(1), BY_NAME);

    assertThat(ann.isClosedByBroker()).isTrue();
  }

  @Test
  void aConnectionOutlivesTheLossOfARightThatItNeverUsed() throws IOException {
    assertThat(write(ann, 0, batch(1)).errorCode()).isZero();

    revoke(READ, TOPIC, ORDERS);

    assertThat(write(ann, 0, batch(1)).errorCode()).isZero();
    assertThat(partitions(ann.call(fetch(0), BY_NAME, FetchResponseData.class)))
        .extracting(FetchResponseData.PartitionData::errorCode)
        .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED.code());
  }

  @Test
  void aConnectionThatHasUsedVeryManyNamesOutlivesANewRightButNotALostOne() throws IOException {
    allow(READ, TOPIC, "*");
    var names =
        IntStream.range(0, 1_100).mapToObj(i -> new MetadataRequestTopic().setName("t" + i));
    ann.call(new MetadataRequestData().setTopics(names.toList()), 9, MetadataResponseData.class);

    allow(WRITE, TOPIC, "another");
    assertThat(write(ann, 0, batch(1)).errorCode()).isZero();

    revoke(READ, TOPIC, "*");
    assertThat(ann.isClosedByBroker()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 10.0.0.7, false",
    "10.0.0.7, 10.0.0.7, false",
    "127.0.0.0/8, 127.0.0.7, true"
  })
  void aSignpostsClientHasOnlyTheRightsOfBothAddresses(
      String allowed, String client, boolean writes) throws IOException {
    revoke(WRITE, TOPIC, ORDERS);
    var byHost = AccessChange.newBuilder();
    byHost
        .addAddAclsBuilder()
        .setPrincipal("User:ann")
        .setHost(allowed)
        .setResource(TOPIC)
        .setName(ORDERS)
        .setOperation(WRITE);
    change(byHost.build());

    try (var passedOn = new RawClient(realm.old)) {
      passedOn.introduce(InetAddress.ofLiteral(client));
      assertThat(tryPlain(passedOn, "\0ann\0" + PASSWORD).errorCode()).isZero();

      assertThat(Errors.forCode(write(passedOn, 0, batch(1)).errorCode()))
          .isEqualTo(writes ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED);
    }
  }

  @Test
  void aNodeThatIsNotSureOfADenialClosesTheConnectionInstead() throws IOException {
    revoke(READ, TOPIC, ORDERS);
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));

    ann.send(fetch(0), BY_NAME);

    assertThat(ann.isClosedByBroker()).isTrue();
  }

  @Test
  void aRemovedUserWritesNothingMore() throws IOException {
    write(ann, 0, batch(1));

    change(Credentials.removing("ann"));
    ann.send(produce(0, batch(1)), BY_NAME);

    assertThat(ann.isClosedByBroker()).isTrue();
    assertThat(records(root.call(fetch(0), BY_NAME, FetchResponseData.class))).hasSize(1);
  }

  @Test
  void aNewPasswordOrADemotionClosesConnections() throws IOException {
    write(root, 0, batch(1));
    var demotion = AccessChange.newBuilder();
    demotion.addUsersBuilder().setName("root").setSuperUser(false);

    change(Credentials.setting("ann", "another", false));
    change(demotion.build());

    assertThat(List.of(ann.isClosedByBroker(), root.isClosedByBroker())).containsOnly(true);
  }

  @Test
  void aNodeThatCannotReachTheCatalogServesUntilItsLeaseEnds() throws Exception {
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));
    try (var late = logIn("ann")) {
      assertThat(write(late, 0, batch(1)).errorCode()).isZero();
    }

    realm.skipMs(PortSettings.DEFAULT_LEASE_MS);
    ann.send(produce(0, batch(1)), BY_NAME);

    assertThat(ann.isClosedByBroker()).isTrue();
    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(1);
    try (var tooLate = new RawClient(realm.old)) {
      tooLate.send(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
      assertThat(tooLate.isClosedByBroker()).isTrue();
    }
    realm.await(() -> realm.old.leaseLapsed);
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.OK));
    logIn("ann").close();
    realm.await(() -> !realm.old.leaseLapsed);
  }

  @Test
  void aNodeThatCannotReachTheCatalogRenewsItsLeaseInItsOwnCluster() throws Exception {
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));
    realm.skipMs(PortSettings.DEFAULT_LEASE_MS);
    realm.await(() -> realm.old.leaseLapsed);

    realm.run(() -> realm.old.clusterConfirmsRevocations = true);

    realm.await(() -> !realm.old.leaseLapsed);
    try (var client = logIn("ann")) {
      assertThat(write(client, 0, batch(1)).errorCode()).isZero();
    }
  }

  @Test
  void aConfirmationThatTakesAWholeLeaseRenewsNothing() throws IOException {
    realm.run(
        () ->
            realm.old.confirmation =
                done -> {
                  realm.skipMs(PortSettings.DEFAULT_LEASE_MS);
                  done.accept(Replies.OK);
                });

    try (var client = new RawClient(realm.old)) {
      client.send(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void untilKafkaIsRetiredTheCatalogAloneRenewsNoLease() throws Exception {
    realm.beginAdoption();
    realm.skipMs(PortSettings.DEFAULT_LEASE_MS);
    try (var client = new RawClient(realm.old)) {
      client.send(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
      assertThat(client.isClosedByBroker()).isTrue();
    }

    realm.run(() -> realm.old.clusterConfirmsRevocations = true);
    logIn("ann").close();
  }
}
