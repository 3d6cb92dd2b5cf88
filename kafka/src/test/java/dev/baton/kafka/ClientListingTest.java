package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.produce;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.ClientRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The pages in which a node lists its clients. Each costs the realm a round of questions. */
class ClientListingTest extends OnFakeRealm {
  private final List<RawClient> connections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (RawClient connection : connections) {
      connection.close();
    }
  }

  @Test
  void aFewClientsAtRiskTakeOnePageHoweverManyOthersThereAre() throws Exception {
    for (int i = 0; i < 40; i++) {
      connect("safe" + i);
    }
    connectAtRisk("one");
    connectAtRisk("other");

    assertThat(pages(true))
        .singleElement()
        .satisfies(page -> assertThat(page).containsExactlyInAnyOrder("one", "other"));
  }

  @Test
  void pagesKeepToTheirLimitAndHaveEachConnectionOnce() throws Exception {
    var expected = new ArrayList<String>();
    for (int i = 0; i < 20; i++) {
      expected.add("client" + i % 10);
      connectAtRisk(expected.getLast());
    }

    for (boolean onlyAtRisk : List.of(true, false)) {
      List<List<String>> pages = pages(onlyAtRisk);
      assertThat(pages).map(List::size).containsExactly(8, 8, 4);
      assertThat(pages.stream().flatMap(List::stream))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private RawClient connect(String clientId) throws IOException {
    var connection = new RawClient(realm.old, clientId);
    connections.add(connection);
    connection.call(metadata(TOPIC), 13, MetadataResponseData.class);
    return connection;
  }

  /** A producer without idempotence. */
  private void connectAtRisk(String clientId) throws IOException {
    var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    connect(clientId).call(produce(0, records), 7, ProduceResponseData.class);
  }

  /** The client id of each connection, in pages of four clients. */
  private List<List<String>> pages(boolean onlyAtRisk) throws Exception {
    var pages = new ArrayList<List<String>>();
    var listing = ClientInquiry.Listing.newBuilder().setLimit(4).setOnlyAtRisk(onlyAtRisk);
    do {
      var inquiry = ClientInquiry.newBuilder().setListing(listing).build();
      var answer = new CompletableFuture<ClientFinding>();
      realm.run(() -> realm.old.clientPort.answer(inquiry, answer::complete));
      ClientFinding found = answer.get(30, TimeUnit.SECONDS);
      pages.add(new ArrayList<>());
      for (ByteString record : found.getRecordsList()) {
        pages.getLast().add(ClientRecord.parseFrom(record).getClientId());
      }
      listing.setFrom(found.getUntil());
    } while (listing.getFrom() != 0);
    return pages;
  }
}
