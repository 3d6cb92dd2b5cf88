package dev.baton.core.leg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumTest {
  /** What befalls a member between two moments. */
  private enum Fate {
    NOTHING,
    RESTART,
    OLD_DISK,
    WIPE;

    boolean forgets() {
      return this == OLD_DISK || this == WIPE;
    }

    Member after(Member run) {
      return this == NOTHING
          ? run
          : run.toBuilder()
              .setIncarnation(run.getIncarnation() + 1_000)
              .setDisk(run.getDisk() + (this == WIPE ? 1_000 : 0))
              .build();
    }
  }

  /** A member's life: whether it was down when named, its fate before one quorum, and after it. */
  private record Life(boolean unnamed, Fate before, Fate between) {}

  private static final List<Life> LIVES =
      Stream.of(false, true)
          .flatMap(
              unnamed ->
                  Stream.of(Fate.NOTHING, Fate.RESTART, Fate.WIPE)
                      .flatMap(
                          before ->
                              Stream.of(Fate.values())
                                  .map(between -> new Life(unnamed, before, between))))
          .toList();

  private static final Leg THREE = Samples.leg(1, Samples.CLUSTER, List.of(0, 1, 2));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void anyTwoQuorumsShareAMemberThatKeptItsMemory(int size) {
    assertThat(checkEveryLeg(new ArrayList<>(), 0, size)).as("pairs of quorums").isPositive();
  }

  @Test
  void aMajorityOfTheNamedRunsIsEnough() {
    assertThat(reaches(THREE, Samples.member(0), Samples.member(2))).isTrue();
    assertThat(reaches(THREE, Samples.member(0))).isFalse();
  }

  @Test
  void aRestartedMemberCountsOnlyWhenEveryMemberAgrees() {
    assertThat(reaches(THREE, Samples.member(0), run(1, Fate.RESTART))).isFalse();
    assertThat(reaches(THREE, run(0, Fate.RESTART), run(1, Fate.RESTART), run(2, Fate.WIPE)))
        .isTrue();
  }

  @Test
  void wipingMostDisksStopsTheLeg() {
    assertThat(reaches(THREE, Samples.member(0), run(1, Fate.WIPE), run(2, Fate.WIPE))).isFalse();
  }

  @Test
  void aLegNamedWhileAMemberWasDownStillSurvivesOneWipe() {
    Leg leg = THREE.toBuilder().setMembers(2, Member.newBuilder().setNode(2)).build();
    assertThat(reaches(leg, run(0, Fate.RESTART), run(1, Fate.WIPE), Samples.member(2))).isTrue();
  }

  /** The rule treats all members alike, so only one order of each choice of lives is tried. */
  private static long checkEveryLeg(List<Life> lives, int firstChoice, int size) {
    if (lives.size() == size) {
      return isWithinTheBound(lives) ? checkEveryPair(lives) : 0;
    }
    long pairs = 0;
    for (int choice = firstChoice; choice < LIVES.size(); choice++) {
      lives.add(LIVES.get(choice));
      pairs += checkEveryLeg(lives, choice, size);
      lives.removeLast();
    }
    return pairs;
  }

  /** Wipes can be seen, so any number of them must be safe. Old disks cannot. */
  private static boolean isWithinTheBound(List<Life> lives) {
    int minority = (lives.size() - 1) / 2;
    return lives.stream().filter(Life::unnamed).count() <= minority
        && (lives.stream().noneMatch(life -> life.between() == Fate.OLD_DISK)
            || lives.stream()
                    .filter(life -> life.before().forgets() || life.between().forgets())
                    .count()
                <= minority);
  }

  private static long checkEveryPair(List<Life> lives) {
    Leg.Builder leg = Leg.newBuilder();
    var earlier = new ArrayList<Member>();
    var later = new ArrayList<Member>();
    int remembering = 0;
    for (int node = 0; node < lives.size(); node++) {
      Life life = lives.get(node);
      leg.addMembers(
          life.unnamed() ? Member.newBuilder().setNode(node).build() : Samples.member(node));
      earlier.add(run(node, life.before()));
      later.add(life.between().after(earlier.getLast()));
      remembering |= life.between().forgets() ? 0 : 1 << node;
    }
    int[] firsts = quorums(leg.build(), earlier);
    int[] seconds = quorums(leg.build(), later);
    for (int first : firsts) {
      for (int second : seconds) {
        assertThat(first & second & remembering)
            .as("quorums %s and %s of %s", first, second, lives)
            .isNotZero();
      }
    }
    return (long) firsts.length * seconds.length;
  }

  /** Each quorum has a bit for each of its nodes. */
  private static int[] quorums(Leg leg, List<Member> runs) {
    return IntStream.range(0, 1 << runs.size())
        .filter(
            set -> Quorum.isReached(leg, node -> (set >> node & 1) == 1 ? runs.get(node) : null))
        .toArray();
  }

  private static Member run(int node, Fate fate) {
    return fate.after(Samples.member(node));
  }

  private static boolean reaches(Leg leg, Member... agreeing) {
    return Quorum.isReached(
        leg, Stream.of(agreeing).collect(Collectors.toMap(Member::getNode, run -> run))::get);
  }
}
