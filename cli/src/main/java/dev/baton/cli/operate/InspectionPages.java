package dev.baton.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.cli.console.Failure;
import dev.baton.core.api.Inspection;
import dev.baton.core.model.Sizes;
import dev.baton.server.admin.Bodies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages that an inspection has got so far. With a file, a later command can go on from them.
 * Its first line has the inspection's terms, and each other line a page, as JSON.
 */
public final class InspectionPages {
  /** What must be the same in the command that goes on. */
  public record Terms(Inspection.Depth depth, List<String> topics) {}

  private final Terms terms;
  private final @Nullable Path file;
  private final List<Inspection.Partition> partitions = new ArrayList<>();
  private final long startedAtNanos = System.nanoTime();
  private @Nullable Inspection last;
  private long earlierBytes;
  private int fileBytes;

  private InspectionPages(Terms terms, @Nullable Path file) {
    this.terms = terms;
    this.file = file;
  }

  public static InspectionPages inMemory(Terms terms) {
    return new InspectionPages(terms, null);
  }

  /** Goes on from the file, or begins it. A last line that was cut short is dropped. */
  public static InspectionPages keptIn(Path file, Terms terms) throws IOException {
    var pages = new InspectionPages(terms, file);
    byte[] saved = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    byte[] heading = lineOf(terms);
    if (saved.length == 0) {
      pages.append(heading);
      return pages;
    }
    if (!Arrays.equals(heading, Arrays.copyOf(saved, heading.length))) {
      throw new Failure(file + " was not made by this command with these options");
    }
    pages.fileBytes = heading.length;
    for (int end = pages.fileBytes; end < saved.length; end++) {
      if (saved[end] == '\n') {
        byte[] line = Arrays.copyOfRange(saved, pages.fileBytes, end);
        pages.take(parse(line, file));
        pages.fileBytes = end + 1;
      }
    }
    pages.earlierBytes = pages.bytesRead();
    return pages;
  }

  /** Once the report has been printed, so that the same command next reads everything again. */
  public void deleteFile() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }

  Terms terms() {
    return terms;
  }

  /** Where the next page begins. */
  long next() {
    return last == null ? 0 : last.next();
  }

  List<Inspection.Partition> partitions() {
    return partitions;
  }

  void add(Inspection page) {
    take(page);
    if (!page.partitions().isEmpty()) {
      append(lineOf(page));
    }
  }

  String progressAfter(Inspection page) {
    String text =
        "%,d of %,d partitions are done"
            .formatted(partitions.size(), partitions.size() + page.remaining());
    long read = bytesRead() + page.bytesAhead();
    if (read == earlierBytes || page.bytesLeft() == 0) {
      return text;
    }
    double rate = (read - earlierBytes) * 1e9 / (double) (System.nanoTime() - startedAtNanos);
    return "%s. %s read at %s/s, and about %s left, or %s"
        .formatted(
            text,
            Sizes.text(read),
            Sizes.text((long) rate),
            Sizes.text(page.bytesLeft()),
            MoveText.time((long) Math.ceil((double) page.bytesLeft() / rate)));
  }

  /** Nodes of earlier releases do not name their realm. */
  private void take(Inspection page) {
    String realm = last == null ? null : last.realm();
    if (realm != null && page.realm() != null && !realm.equals(page.realm())) {
      throw new Failure("this inspection was begun on another realm");
    }
    partitions.addAll(page.partitions());
    last = page;
  }

  private long bytesRead() {
    return partitions.stream().mapToLong(Inspection.Partition::bytesRead).sum();
  }

  private static Inspection parse(byte[] line, Path file) {
    try {
      return Bodies.readAnswer(line, Inspection.class);
    } catch (IOException _) {
      throw new Failure(file + " is damaged; delete it to start again");
    }
  }

  private static byte[] lineOf(Record value) {
    return (new String(Bodies.write(value), UTF_8) + "\n").getBytes(UTF_8);
  }

  private void append(byte[] line) {
    if (file == null) {
      return;
    }
    try (var out = FileChannel.open(file, CREATE, WRITE)) {
      out.truncate(fileBytes);
      for (var rest = ByteBuffer.wrap(line); rest.hasRemaining(); ) {
        fileBytes += out.write(rest, fileBytes);
      }
    } catch (IOException e) {
      throw new Failure("cannot write " + file + ": " + Failure.describe(e));
    }
  }
}
