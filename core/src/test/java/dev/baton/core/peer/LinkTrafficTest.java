package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.LegNotice;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LinkTrafficTest {
  private final TestRealm realm = new TestRealm();

  @Test
  void aLiveMessagePassesALargeOneWhichArrivesWhole() {
    TestNode sender = realm.start(1);
    TestNode receiver = realm.start(2);
    realm.settle();
    byte[] bytes = new byte[10 << 20];
    new Random(1).nextBytes(bytes);
    var history =
        HistoryReply.newBuilder()
            .addBatches(Batch.newBuilder().setPayload(ByteString.copyFrom(bytes)));
    PeerMessage large = PeerMessage.newBuilder().setHistoryReply(history).build();
    PeerMessage live =
        PeerMessage.newBuilder().setLegNotice(LegNotice.getDefaultInstance()).build();

    sender.host.peers().send(2, large);
    realm.scheduler.runFor(1);
    sender.host.peers().send(2, live);
    realm.settle();

    assertThat(receiver.received).containsExactly(live, large);
  }

  @Test
  void twoNodesThatHaveBothMovedFindEachOtherThroughAThird() {
    realm.start(1);
    TestNode four = realm.start(Samples.node(4, "a").setPeerAddress("new4"));
    TestNode five = realm.start(Samples.node(5, "a").setPeerAddress("new5"));
    four.host.peers().introduce(Samples.node(5, "a").build());
    five.host.peers().introduce(Samples.node(4, "a").build());

    realm.settle();

    assertThat(four.sees(5)).isTrue();
  }
}
