package dev.baton.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SharedBytesTest {
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final SharedBytes room = new SharedBytes(100);
  private final SharedBytes.Line line = room.newLine(loop::add);
  private final List<Integer> granted = new ArrayList<>();

  @Test
  void waitersGetRoomInTheirOrderWhateverTheirSizes() {
    List.of(100, 90, 1, 2).forEach(this::ask);
    assertThat(loop).isEmpty();

    room.add(-10);
    ask(3);
    loop.remove().run();
    assertThat(granted).containsExactly(100, 90);

    room.add(-180);
    loop.remove().run();
    assertThat(granted).containsExactly(100, 90, 1, 2, 3);
    assertThat(room.isAwaited()).isFalse();
  }

  @Test
  void oneThatJoinsJustAfterTheLastReleaseIsStillWoken() {
    line.join(() -> granted.add(1));

    loop.remove().run();

    assertThat(granted).containsExactly(1);
  }

  @Test
  void aRoughCountStraysOnlySoFarAndHoldsNothingBackFromAWaiter() {
    line.addRoughly(SharedBytes.UNSHARED_BYTES);
    assertThat(room.used()).isZero();
    line.addRoughly(1);
    assertThat(room.used()).isEqualTo(SharedBytes.UNSHARED_BYTES + 1);

    room.add(100 - room.used());
    ask(5);
    line.addRoughly(-1);
    loop.remove().run();
    assertThat(granted).containsExactly(5);
  }

  @Test
  void aLargeTakerWaitsUntilItFitsAndNoOtherLoopPassesIt() {
    SharedBytes.Line other = room.newLine(task -> loop.add(task));
    take(line, 60);
    take(line, 45);
    take(other, 1);
    room.add(-4);
    assertThat(granted).containsExactly(60);
    assertThat(loop).isEmpty();

    room.add(-10);
    loop.remove().run();
    while (!loop.isEmpty()) {
      loop.remove().run();
    }

    assertThat(granted).containsExactly(60, 45, 1);
    assertThat(room.isAwaited()).isFalse();
  }

  @Test
  void aLargeTakerThatLeavesLetsTheOthersIn() {
    take(line, 60);
    Runnable large = take(line, 200);
    take(line, 1);

    line.leave(large);
    loop.remove().run();

    assertThat(granted).containsExactly(60, 1);
  }

  @Test
  void aLargeTakerThatCannotUseItsTurnLetsTheOthersIn() {
    take(line, 60);
    assertThat(line.takeOrJoin(45, () -> {})).isFalse();
    take(line, 1);

    room.add(-60);
    while (!loop.isEmpty()) {
      loop.remove().run();
    }

    assertThat(granted).containsExactly(60, 1);
    assertThat(room.isAwaited()).isFalse();
  }

  private Runnable take(SharedBytes.Line via, int bytes) {
    var taker =
        new Runnable() {
          @Override
          public void run() {
            if (via.takeOrJoin(bytes, this)) {
              granted.add(bytes);
            }
          }
        };
    taker.run();
    return taker;
  }

  private void ask(int bytes) {
    new Runnable() {
      @Override
      public void run() {
        if (line.claimFront() && room.take(bytes)) {
          granted.add(bytes);
        } else {
          line.join(this);
        }
      }
    }.run();
  }
}
