package dev.baton.core.leg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SyncWaitersTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode follower = realm.start(1);
  private final TestNode leader = realm.start(2);

  /** Each ends one wait for the journal. */
  private final Queue<Runnable> waits = new ArrayDeque<>();

  private final SyncWaiters syncs = new SyncWaiters(withManualJournal(follower.host), null);
  private final AckMessage ack = new AckMessage();

  @Test
  void aSyncReleasesItsOwnTurnInOrderAndNoLaterOne() {
    realm.settle();
    hold(1, false);
    hold(2, true);
    long lastOfFirstTurn = hold(3, false);
    assertThat(waits).as("before the turn's appends have ended").isEmpty();
    realm.settle();
    long ofSecondTurn = hold(4, false);
    realm.settle();
    assertThat(waits).hasSize(2);
    assertThat(acknowledged()).isEmpty();

    waits.remove().run();
    realm.settle();

    assertThat(acknowledged()).containsExactly("1", "refused 2", "3");
    assertThat(syncs.isHeld(lastOfFirstTurn)).isFalse();
    assertThat(syncs.isHeld(ofSecondTurn)).isTrue();

    waits.remove().run();
    realm.settle();

    assertThat(acknowledged()).containsExactly("1", "refused 2", "3", "4");
  }

  private long hold(long index, boolean refused) {
    ack.clear().index = index;
    ack.refused = refused;
    return syncs.holdAck(leader.host.self(), ack);
  }

  private List<String> acknowledged() {
    return leader.received.stream()
        .filter(PeerMessage::hasAck)
        .map(PeerMessage::getAck)
        .map(it -> (it.getRefused() ? "refused " : "") + it.getIndex())
        .toList();
  }

  private Host withManualJournal(Host host) {
    var journal =
        (Journal)
            Proxy.newProxyInstance(
                Journal.class.getClassLoader(),
                new Class<?>[] {Journal.class},
                (_, method, arguments) -> {
                  assertThat(method.getName()).isEqualTo("whenDurableAndCaughtUp");
                  return waits.add((Runnable) arguments[0]);
                });
    return new Host(
        host.scheduler(),
        host.stripes(),
        host.random(),
        journal,
        host.store(),
        host.observer(),
        host.directory(),
        host.peers(),
        host.routes(),
        host.memory());
  }
}
