package dev.baton.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The link carries 10 MB/s out and 5 MB/s back, and consumers read each record once. */
class LoadChecksTest {
  private static final long MB = 1_000_000;
  private static final Move HELD =
      Move.newBuilder().setFrom("old").setTo("new").setHold(true).build();

  @Test
  void writesThatAFullDistantLinkCannotCarryBlockTheMoveUnlessThatIsAccepted() {
    Measured measured = measured(80, true, 12 * MB, 12 * MB);

    assertThat(link(HELD, measured).result()).isEqualTo(Result.BLOCKED);
    assertThat(link(HELD, measured).detail()).endsWith("add --accept link");
    assertThat(link(HELD, measured, Risk.LINK).result()).isEqualTo(Result.WARNING);
  }

  @Test
  void aTrialThatMayHaveBeenShortOfSomethingElseOnlyWarns() {
    assertThat(link(HELD, measured(80, false, 12 * MB, 12 * MB)).result())
        .isEqualTo(Result.WARNING);
    assertThat(link(HELD, measured(1, true, 12 * MB, 12 * MB)).result()).isEqualTo(Result.WARNING);
  }

  @Test
  void aDistantLinkThatCouldNotBeTriedIsNoted() {
    var measured = new Measured(80, 0, 0, false, Map.of(1, 50 * MB), 0, false, 0, 0, 0, 1);

    assertThat(link(HELD, measured).result()).isEqualTo(Result.WARNING);
  }

  @Test
  void aPastPeakOnlyWarns() {
    Check check = link(HELD, measured(80, true, MB, 20 * MB));

    assertThat(check.result()).isEqualTo(Result.WARNING);
    assertThat(check.detail()).contains("producers that stay by old would wait");
  }

  @Test
  void theWayBackMustCarryTheStandbysAndTheConsumers() {
    Measured measured = measured(80, true, 3 * MB, 3 * MB);

    assertThat(link(HELD, measured).detail()).contains("6.0 MB/s would come back");
    assertThat(link(HELD.toBuilder().clearHold().build(), measured).result()).isEqualTo(Result.OK);
  }

  @Test
  void disksMustTakeThePeakTwiceWithAZoneDown() {
    List<NodeInfo> targets =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> NodeInfo.newBuilder().setId(id).setZone("z" + id).build())
            .toList();

    // All four nodes would take 45 MB/s each.
    Check check =
        new LoadChecks(HELD, measured(80, true, MB, 30 * MB), List.of())
            .diskSpeed(targets, 3)
            .orElseThrow();

    assertThat(check.result()).isEqualTo(Result.WARNING);
    assertThat(check.detail()).startsWith("node 1 must write 60.0 MB/s");
  }

  private static Check link(Move move, Measured measured, Risk... accepted) {
    return new LoadChecks(move, measured, List.of(accepted)).link().orElseThrow();
  }

  private static Measured measured(int roundTripMs, boolean wasFull, long writes, long peak) {
    return new Measured(
        roundTripMs, 10 * MB, 5 * MB, wasFull, Map.of(1, 50 * MB), 0, false, writes, peak, 1, 1);
  }
}
