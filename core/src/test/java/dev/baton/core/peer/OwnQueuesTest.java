package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Room;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class OwnQueuesTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode node = realm.start(1);
  private final NodeDirectory directory = node.host.directory();
  private final OwnQueues queues =
      new OwnQueues(directory, realm.scheduler, node.journal, node.store);

  @Test
  void aDiskWhoseSyncsStayLateIsShort() {
    roomsWith(_ -> 2);

    assertThat(roomsWith(sample -> 60 + sample % 7 * 20).getLast().shortOf())
        .contains(Room.Resource.DISK);
    assertThat(roomsWith(_ -> 2).getLast().least()).isGreaterThan(90);
  }

  @Test
  void theBurstsOfAStoreOnlyLessenItsRoom() {
    List<Room> rooms = roomsWith(sample -> sample % 30 < 20 ? 2 : 400);

    assertThat(rooms).noneMatch(Room::isShort);
    assertThat(directory.usualRoom(1).disk()).isBetween(30, 70);
  }

  /** From the number of a sample to the time of its sync. */
  private List<Room> roomsWith(IntUnaryOperator syncMs) {
    var rooms = new ArrayList<Room>();
    for (int sample = 0; sample < 300; sample++) {
      realm.scheduler.runFor(100);
      directory.setNodeState(
          directory.nodeState().toBuilder().setSyncMs(syncMs.applyAsInt(sample)));
      queues.sample();
      rooms.add(directory.room(1));
    }
    return rooms;
  }
}
