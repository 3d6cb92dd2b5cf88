package dev.baton.core.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.RealmStatus.ClusterStatus;
import dev.baton.core.api.RealmStatus.Load;
import dev.baton.core.api.RealmStatus.NodeStatus;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadNoteTest {
  private static List<String> notes(String handoffsWaitFor, List<Load> loads) {
    List<NodeStatus> nodes =
        IntStream.range(0, loads.size())
            .mapToObj(
                i ->
                    new NodeStatus(
                        i + 1, "a", "", "", "serving", 0, 0, "", "", 1, "", loads.get(i)))
            .toList();
    var cluster = new ClusterStatus("old", "packs", false, 1, nodes, handoffsWaitFor);
    var realm =
        new RealmStatus(1, "serving", 1, List.of(cluster), 0, 0, 0, 0, 0, 0, List.of(), null);
    return LoadNote.of(realm).stream().map(note -> note.what() + ": " + note.why()).toList();
  }

  @Test
  void itSaysWhatWaitsWhatIsShortAndWhatHasYielded() {
    var loads =
        List.of(
            new Load(1_500, 0, List.of("disk"), true, 1, 0),
            new Load(12_400, 30_000, List.of("loop", "disk"), false, 0, 1_200),
            new Load(40, 0, List.of(), false, 0, 0));

    assertThat(notes("room on node 2", loads))
        .containsExactly(
            "Writes wait up to 12 s: on nodes 2, 1",
            "Records are up to 30 s old when stored: on node 2, by their own timestamps, which include the wait in their producers",
            "Short of disk speed: nodes 1, 2",
            "Short of CPU: node 2",
            "Copies and other background work are slowed: on node 1",
            "Members are out of sync: 1 replica on node 1",
            "Former members and standbys are behind: 1,200 replicas on node 2",
            "Handoffs in old wait: for room on node 2");
  }

  @Test
  void oldRecordsAloneAreNoFinding() {
    assertThat(notes("", List.of(new Load(3, 60_000, List.of(), false, 0, 0)))).isEmpty();
  }

  @Test
  void aLargeRealmGetsShortNotes() {
    assertThat(notes("", Collections.nCopies(150, new Load(3, 0, List.of("link"), false, 0, 0))))
        .containsExactly("Short of network: nodes 1, 2, 3, 4, 5, 6, 7, 8 and 142 more");
  }
}
