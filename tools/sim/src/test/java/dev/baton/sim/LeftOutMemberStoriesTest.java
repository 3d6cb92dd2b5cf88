package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a member whose disk was too full for a swap, which went on without it. */
class LeftOutMemberStoriesTest extends CompactionStories {
  private static final long DISK_BYTES = 40 << 20;
  private static final long RESERVE_BYTES = DISK_BYTES / 5;
  private static final int KEYS = 30;

  private Machine full;

  @ParameterizedTest
  @CsvSource({"old, false", "old, true", "new, false", "new, true"})
  void withSomeRoomItFreesNoInputBeforeItHasTheOutput(String cluster, boolean wasCleaned) {
    leaveOutAMember(cluster, wasCleaned);

    full.drive().shrink(DISK_BYTES, RESERVE_BYTES / 5);

    awaitItsRoom();
  }

  /** The table is larger than the whole reserve. */
  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void whileFullItTradesItsInputsForOneOutputAtATime(String cluster) {
    leaveOutAMember(cluster, false);

    full.drive().shrink(DISK_BYTES, -1);

    awaitItsRoom();
  }

  @ParameterizedTest
  @CsvSource({"old, false", "old, true", "new, false", "new, true"})
  void itHasRoomAgainOnceTheKeysAreDeleted(String cluster, boolean wasCleaned) {
    leaveOutAMember(cluster, wasCleaned);
    restart();

    scenario.clients().padBatches(0);
    writeEachKey("-k");

    awaitItsRoom();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARestartItStillFreesWhatIsTrimmed(boolean wasCleaned) {
    leaveOutAMember(OLD, wasCleaned);
    restart();
    long freeBytes = full.drive().space().freeBytes();

    scenario.<Reply>insist(
        "trim", (via, next) -> errands.trim(via, partition, 2 * KEYS - 1, next), Replies::isOk);
    scenario.runFor(30_000);

    assertThat(full.drive().space().freeBytes()).isGreaterThan(freeBytes + (10 << 20));
  }

  @Test
  void aCopyThatItsDiskGarblesReplacesNothing() {
    leaveOutAMember(OLD, false);

    full.drive().garbleNext(partition.cleaned()::equals);
    full.drive().shrink(DISK_BYTES, -1);

    awaitItsRoom();
  }

  /** Each key has two values. If the first were cleaned, the member took part in that. */
  private void leaveOutAMember(String cluster, boolean wasCleaned) {
    beginOn(cluster);
    limitRetention(TopicSetting.RETENTION_BYTES, 32 << 20);
    scenario.clients().padBatches(300_000);
    writeEachKey("k");
    if (wasCleaned) {
      compact(CLEANUP_POLICY, "compact,delete");
      scenario.runFor(20_000);
      compact(CLEANUP_POLICY, "delete");
    }
    writeEachKey("k");
    scenario.runFor(10_000);
    full = follower(0);
    full.drive().shrink(DISK_BYTES, -RESERVE_BYTES / 2);
    scenario.runFor(3_000);
    compact(CLEANUP_POLICY, "compact,delete");
    scenario.runFor(60_000);
    assertThat(records()).hasSize(KEYS);
    assertThat(full.drive().space().isFull(false)).isTrue();
  }

  private void writeEachKey(String prefix) {
    write(IntStream.range(0, KEYS).mapToObj(it -> prefix + it).toArray(String[]::new));
  }

  private void restart() {
    full.kill();
    full.start();
    scenario.runFor(10_000);
  }

  /** In packs the padding takes next to no room, so only segments give much back. */
  private void awaitItsRoom() {
    scenario.runFor(60_000);
    assertThat(full.process().store().firstHeld(partition, 0)).isGreaterThanOrEqualTo(2 * KEYS);
    assertThat(slotsOf(full)).isSubsetOf(slotsOf(leader()));
    assertThat(realm.cluster(OLD)).noneMatch(it -> it.drive().space().isLow());
    full.drive().heal();
    awaitRelease();
    demandThatAllVerifies();
  }
}
