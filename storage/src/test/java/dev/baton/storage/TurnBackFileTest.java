package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.DataFolder.TurnBackMark;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnBackFileTest {
  private final MemoryDisk disk = new MemoryDisk(1);

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void aMarkIsReadAsItWasSaved(long lead) throws IOException {
    var mark = new TurnBackMark(lead, List.of(7L, 8L));

    TurnBackFile.save(disk, mark);

    assertThat(TurnBackFile.load(disk)).isEqualTo(mark);
  }

  @Test
  void anEarlierBuildsFirstRunIsNotTakenForALead() throws IOException {
    FileKind.save(disk, TurnBackFile.FILE, FileKind.TURN_BACK.header(7, 8));

    assertThat(TurnBackFile.load(disk)).isEqualTo(new TurnBackMark(0, List.of(7L, 8L)));
  }
}
