package dev.baton.cli.operate;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.operate.InspectionPages.Terms;
import dev.baton.core.api.Inspection;
import dev.baton.server.admin.Bodies;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectionPagesTest {
  private static final Terms ALL = new Terms(Inspection.Depth.ALL, List.of());

  private Path file;

  @BeforeEach
  void stopAfterOnePage(@TempDir Path folder) throws IOException {
    file = folder.resolve("progress");
    InspectionPages.keptIn(file, ALL).add(page("a", 7, "DAMAGED"));
  }

  @Test
  void aLaterCommandGoesOnAfterTheLastWholePageAndKeepsItsFindings() throws IOException {
    Files.writeString(file, "{\"partitions\":[{\"na", APPEND);
    var second = InspectionPages.keptIn(file, ALL);
    assertThat(second.next()).isEqualTo(7);
    second.add(page("a", 8, "INTACT"));

    assertThat(InspectionPages.keptIn(file, ALL).partitions())
        .extracting(Inspection.Partition::verdict)
        .containsExactly(Inspection.Verdict.DAMAGED, Inspection.Verdict.INTACT);
  }

  @Test
  void otherTermsOrAnotherRealmAreRefusedAndLeaveTheFileAlone() throws IOException {
    String before = Files.readString(file);

    assertThatThrownBy(
            () -> InspectionPages.keptIn(file, new Terms(Inspection.Depth.QUICK, List.of())))
        .hasMessageContaining("with these options");
    assertThatThrownBy(() -> InspectionPages.keptIn(file, ALL).add(page("b", 8, "INTACT")))
        .hasMessageContaining("another realm");
    assertThat(Files.readString(file)).isEqualTo(before);
  }

  private static Inspection page(String realm, long next, String verdict) throws IOException {
    String json =
        """
        {"partitions":[{"name":"t-%d","verdict":"%s"}],"next":%d,"remaining":1,"realm":"%s"}
        """
            .formatted(next, verdict, next, realm);
    return Bodies.readAnswer(json.getBytes(StandardCharsets.UTF_8), Inspection.class);
  }
}
