package dev.baton.server.security;

import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is made from files, and again when they change. It compares their text, so it makes
 * no difference whether they are rewritten, renamed or linked anew.
 */
public final class Watched<T> implements Supplier<T> {
  /** Makes the value, or throws with a message that names the file and quotes nothing from it. */
  public interface Parser<T> {
    T parse(Map<Path, String> texts) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Watched.class);

  private final List<Path> files;
  private final Parser<T> parser;
  private volatile T value;
  private Map<Path, String> inUse;
  private Map<Path, String> lastSeen;
  private String lastProblem = "";

  public Watched(List<Path> files, Parser<T> parser) throws IOException {
    this.files = files;
    this.parser = parser;
    inUse = read(files);
    lastSeen = inUse;
    value = parser.parse(inUse);
    LOG.info("Using {}", value);
  }

  /** Any thread may call this. */
  @Override
  public T get() {
    return value;
  }

  /**
   * Takes up a change once two looks in a row have seen it, as a file that is half written may well
   * parse. Bad files change nothing. One thread calls this, and it blocks.
   */
  public void look() {
    try {
      Map<Path, String> seen = read(files);
      if (!seen.equals(inUse) && seen.equals(lastSeen)) {
        value = parser.parse(seen);
        inUse = seen;
        LOG.info("Now using {}", value);
      }
      lastSeen = seen;
      lastProblem = "";
    } catch (IOException | RuntimeException e) { // To throw would end the watching.
      String problem = String.valueOf(e.getMessage()).replaceAll("\\p{Cntrl}", "?");
      if (!problem.equals(lastProblem)) {
        LOG.warn("Keeping {}, because {}", value, problem);
      }
      lastProblem = problem;
    }
  }

  private static Map<Path, String> read(List<Path> files) throws IOException {
    Map<Path, String> texts = new HashMap<>();
    for (Path file : files) {
      texts.put(file, SmallFiles.read(file));
    }
    return texts;
  }
}
