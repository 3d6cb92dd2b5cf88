package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 has a message for each peer in every millisecond, and so has each peer for it. */
class SendPaceTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode sender = realm.start(1);
  private final List<TestNode> peers = new ArrayList<>();
  private int messagesPerMs = 1;
  private int envelopes;
  private long longestWaitMs;
  private double networkFreeAtMs;

  @Test
  void twoPeersOnAClearNetworkGetEachMessageAtOnce() {
    startPeers(2, () -> 1);

    exchangeFor(2_000);

    assertThat(longestWaitMs).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"2, 1000, 2", "4, 2000, 2", "8, 2700, 3"})
  void manyWritersShareFewerEnvelopes(int peerCount, int mostEnvelopes, int gapMs) {
    messagesPerMs = 12;
    startPeers(peerCount, () -> 1);
    exchangeFor(500);

    exchangeFor(1_000);

    assertThat(envelopes).isLessThanOrEqualTo(mostEnvelopes + 10 * peerCount);
    assertThat(longestWaitMs).isLessThanOrEqualTo(gapMs + 1);
  }

  @Test
  void oneClientsWideRequestsDoNotWaitForEachOther() {
    startPeers(2, () -> 1);

    for (int request = 0; request < 200; request++) {
      messagesPerMs = 100;
      exchangeFor(1);
      messagesPerMs = 1;
      exchangeFor(1);

      assertThat(longestWaitMs).isEqualTo(1);
      realm.scheduler.runFor(1);
    }
  }

  @Test
  void aLongPathIsNoQueue() {
    startPeers(2, () -> 12);

    exchangeFor(2_000);

    assertThat(longestWaitMs).isEqualTo(12);
  }

  @Test
  void twelvePeersShareFourThousandEnvelopesASecond() {
    startPeers(12, () -> 1);
    exchangeFor(500);

    exchangeFor(1_000);

    assertThat(envelopes).isBetween(3_500, 4_300);
    assertThat(longestWaitMs).isLessThanOrEqualTo(4);
  }

  @Test
  void aNetworkThatCarriesATenthOfThePacketsKeepsAShortQueue() {
    startPeers(12, this::throughNarrowNetwork);
    exchangeFor(1_000);

    exchangeFor(2_000);

    assertThat(longestWaitMs).isLessThan(100);
    assertThat(sender.resets).isEmpty();
  }

  @Test
  void aLoneMessageDoesNotWaitForAQueueThatHasJustGone() {
    startPeers(12, this::throughNarrowNetwork);
    exchangeFor(1_000);
    realm.setWeather(TestRealm.Weather.FAIR);
    realm.scheduler.runFor(100);
    TestNode peer = peers.getFirst();

    for (int i = 0; i < 50; i++) {
      peer.received.clear();
      sender.host.peers().send(peer.host.node(), stamped());
      realm.scheduler.runFor(1);

      assertThat(peer.received).hasSize(1);
      realm.scheduler.runFor(SendPace.MAX_GAP_MS);
    }
  }

  private int throughNarrowNetwork() {
    long nowMs = realm.scheduler.nowMs();
    networkFreeAtMs = Math.max(networkFreeAtMs, (double) nowMs) + 1 / 1.2;
    return (int) Math.ceil(networkFreeAtMs - nowMs);
  }

  private void startPeers(int count, IntSupplier delayFromSenderMs) {
    realm.setWeather(
        (from, _) -> {
          envelopes += from == 1 ? 1 : 0;
          return List.of(from == 1 ? delayFromSenderMs.getAsInt() : 1);
        });
    for (int i = 0; i < count; i++) {
      peers.add(realm.start(2 + i));
    }
    realm.scheduler.runFor(3_000);
    sender.resets.clear();
    peers.forEach(peer -> peer.received.clear());
  }

  private void exchangeFor(int ms) {
    envelopes = 0;
    longestWaitMs = 0;
    for (int i = 0; i < ms; i++) {
      for (TestNode peer : peers) {
        for (int sent = 0; sent < messagesPerMs; sent++) {
          sender.host.peers().send(peer.host.node(), stamped());
          peer.host.peers().send(1, stamped());
        }
      }
      realm.scheduler.runFor(1);
      for (TestNode peer : peers) {
        for (PeerMessage message : peer.received) {
          longestWaitMs = Math.max(longestWaitMs, realm.scheduler.nowMs() - message.getLeg());
        }
        peer.received.clear();
      }
    }
  }

  private PeerMessage stamped() {
    return PeerMessage.newBuilder().setLeg(realm.scheduler.nowMs()).build();
  }
}
