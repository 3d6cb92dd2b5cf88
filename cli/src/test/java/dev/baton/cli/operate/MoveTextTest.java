package dev.baton.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.HoldLag;
import dev.baton.core.api.MoveStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveTextTest {
  @Test
  void goingBackIsInstantOnlyWhileTheStandbysAreKnownToBeInStep() {
    assertThat(held(new HoldLag(4, 0, 0, 0)))
        .contains("Going back: instant", "Hold: standbys are in step");
    assertThat(held(new HoldLag(4, 0, 37_000, 35_424)))
        .contains("Going back: not instant", "standbys are 37 s and 35,424 records behind");
    assertThat(held(new HoldLag(4, 3, 0, 0)))
        .contains("behind by an unknown amount on 3 partitions")
        .doesNotContain("instant");
  }

  private static String held(HoldLag lag) {
    var terms = new MoveStatus.Terms(List.of(), List.of(), 0, false, true, false, 0, 1);
    var progress = new MoveStatus.Progress(0, 0, 0, 0, 0, null, null);
    var back = new MoveStatus.WayBack(4, 0, 4, 1_000, null, lag);
    return MoveText.of(
        new MoveStatus(
            1, "old", "new", "running", true, 0, 0, 0, 0, 0, 4, 0, List.of(), 0, "", terms,
            progress, List.of(), null, back, null));
  }
}
