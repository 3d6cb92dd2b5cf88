package dev.baton.sim.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sim.load.Verdicts.Outcome;
import dev.baton.sim.load.Verdicts.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Small versions of the scenarios. Each runs once for all the tests that judge it, and is repeated
 * by giving its text to {@code scripts/simulate load}.
 */
class ShortOfRoomTest {
  /** A quarter of the usual clients and partitions, on three nodes. */
  private static final String SMALL =
      " --old 3 --partitions 1200 --producers 2000 --thin 200 --thin-partitions 20 --rate 30000 --history 900 --warm-up 5";

  private static final String SURGE = "surge" + SMALL + " --surge 20 --seconds 60";
  private static final String SHARED_DISK =
      "shared-disk"
          + SMALL
          + " --new 4 --rate 75000 --disk 460 --history 1500 --seconds 20 --move-limit 20";
  private static final String NARROW_LINK =
      "narrow-link --link 10 --rate 330 --history 20 --seconds 12 --move-limit 40";
  private static final String KILL =
      "away --ample --old 12 --new 0 --partitions 4800 --rate 5000 --history 0 --warm-up 5 --seconds 7";

  /** Until the first zone is back. */
  private static final String UPGRADE =
      "weak-upgrade --weak-node 0 --thin 200 --thin-partitions 20 --warm-up 5 --move-limit 50";

  private static final Map<String, Verdicts> RUNS = new ConcurrentHashMap<>();

  @ParameterizedTest
  @EnumSource(names = {"NO_LASTING_COLLAPSE", "BACKGROUND_YIELDS", "NO_CASCADE", "THREE_SECONDS"})
  void ampleMachinesBearAStormAndKillsInAMove(Property property) {
    assertHolds(property, "kills --ample" + SMALL + " --new 4 --kills 2 --seconds 22");
  }

  @ParameterizedTest
  @EnumSource(names = {"GOODPUT_NEVER_FALLS", "NO_LASTING_COLLAPSE", "NO_CASCADE"})
  void ampleMachinesBearASurge(Property property) {
    assertHolds(property, SURGE + " --ample --surge 8 --seconds 13");
  }

  @Test
  @ExpectedToFail(
      value =
          "the peak is a burst that the store's buffer takes, and the rate swings with checkpoints",
      withExceptions = AssertionError.class)
  void goodputNeverFalls() {
    assertHoldsForAFewSeeds(Property.GOODPUT_NEVER_FALLS, SURGE);
  }

  @Test
  @ExpectedToFail(
      value = "the backlog is served at the disks' rate, which is below that of the best 5 s",
      withExceptions = AssertionError.class)
  void aCollapseDoesNotLast() {
    assertHoldsForAFewSeeds(Property.NO_LASTING_COLLAPSE, SURGE);
  }

  @Test
  void backgroundWorkYields() {
    assertHoldsForAFewSeeds(Property.BACKGROUND_YIELDS, NARROW_LINK);
  }

  @Test
  void aMoveOverANarrowLinkKeepsThreeSeconds() {
    assertHoldsForAFewSeeds(Property.THREE_SECONDS, NARROW_LINK);
  }

  @Test
  void aFailureSpreads() {
    assertHoldsForAFewSeeds(Property.FAILURE_SPREADS, KILL);
  }

  @Test
  void overloadAloneDeposesNobody() {
    assertHoldsForAFewSeeds(Property.NO_CASCADE, SURGE);
  }

  @Test
  void aLoneNodeThatCannotTakeItsLoadIsRelieved() {
    String run =
        "cpu-90 --control --new 0 --history 0 --storm -1 --cores 1.3 --weak 1 --weak-in CPU"
            + " --weak-share 0.35 --warm-up 5 --seconds 6";
    assertThat(linesOf(run)).filteredOn(it -> it.contains("is called slow")).hasSize(1);
  }

  @Test
  void severalNodesThatLoseMostOfTheirCoresAreRelievedAtOnce() {
    assertHoldsForAFewSeeds(
        Property.THREE_SECONDS, "weak-hosts --thin 200 --thin-partitions 20 --seconds 8");
  }

  @Test
  void anUpgradeByZonesLendsNoMoreSeatsThanTheOtherDisksCanTake() {
    assertHolds(Property.THREE_SECONDS, UPGRADE);
    assertHolds(Property.NO_CASCADE, UPGRADE);
  }

  @Test
  void aNodeWithHalfADiskShedsTheLeadsThatADrainBringsIt() {
    assertHolds(Property.THREE_SECONDS, UPGRADE + " --weak-node 3 --move-limit 18");
  }

  @Test
  void aSharedDiskCarriesItsLoadWithNoMove() {
    assertHolds(Property.THREE_SECONDS, SHARED_DISK + " --control --seconds 10");
  }

  @Test
  void aMoveOnASharedDiskKeepsThreeSeconds() {
    assertHoldsForAFewSeeds(Property.THREE_SECONDS, SHARED_DISK);
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    String run = "packets-90" + SMALL + " --new 3 --history 0 --storm 0 --seconds 2 --move-limit 2";
    assertThat(linesOf(run)).isEqualTo(linesOf(run)).anyMatch(it -> it.contains("hash"));
  }

  @Test
  void aMistakeIsNamed() {
    assertThatThrownBy(() -> parse("nothing"))
        .hasMessageContaining("no scenario is called nothing");
    assertThatThrownBy(() -> parse("depot --rate 0")).hasMessageContaining("must be positive");
    Scenarios.ALL.keySet().forEach(ShortOfRoomTest::parse);
  }

  /** It ends at the first seed that fails, so that luck neither passes it nor costs time. */
  private static void assertHoldsForAFewSeeds(Property property, String run) {
    IntStream.rangeClosed(1, 3).forEach(seed -> assertHolds(property, run + " --seed " + seed));
  }

  private static void assertHolds(Property property, String run) {
    Verdicts.Verdict verdict = RUNS.computeIfAbsent(run, _ -> parse(run).run(_ -> {})).on(property);
    if (verdict.outcome() == Outcome.UNTRIED) {
      throw new IllegalStateException(
          run + " does not try " + property + ": " + verdict.evidence());
    }
    assertThat(verdict.outcome()).as("%s: %s", run, verdict.evidence()).isEqualTo(Outcome.HOLDS);
  }

  private static List<String> linesOf(String run) {
    var lines = new ArrayList<String>();
    parse(run).run(lines::add);
    return lines;
  }

  private static Load parse(String run) {
    return Load.parse(List.of(run.split(" ")));
  }
}
