package dev.baton.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitRhythmTest {
  private static CommitRhythm commitsAt(long... timesMs) {
    var rhythm = new CommitRhythm();
    rhythm.connected(0);
    for (long timeMs : timesMs) {
      rhythm.committed(timeMs);
    }
    return rhythm;
  }

  @Test
  void isClearOnlyInTheFirstHalfOfAGap() {
    CommitRhythm rhythm = commitsAt(1_000, 2_000);

    assertThat(rhythm.isClearFor(250, 2_010)).isTrue();
    assertThat(rhythm.isClearFor(250, 2_600)).isFalse();
  }

  @Test
  void oneLateCommitDoesNotMakeAFastCommitterLookSlow() {
    assertThat(commitsAt(50, 100, 1_100).isClearFor(250, 1_100)).isFalse();
  }

  @Test
  void theCommitOfAMemberThatClosesComesEarly() {
    assertThat(commitsAt(5_000, 10_100, 15_100).cameEarly()).isFalse();
    assertThat(commitsAt(5_000, 10_100, 13_000).cameEarly()).isTrue();
  }

  @Test
  void onlyASlowCommitterIsWorthWaitingFor() {
    assertThat(commitsAt(1_000, 2_000).leavesRoomFor(200)).isTrue();
    assertThat(commitsAt(50, 100, 1_100).leavesRoomFor(200)).isFalse();
  }

  @Test
  void theDefaultAutoCommitHasNotStoppedBetweenCommits() {
    CommitRhythm rhythm = commitsAt(5_000, 10_000);

    assertThat(rhythm.hasStopped(15_100)).isFalse();
    assertThat(rhythm.hasStopped(16_000)).isTrue();
  }
}
