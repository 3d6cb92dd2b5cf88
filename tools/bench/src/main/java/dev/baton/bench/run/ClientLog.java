package dev.baton.bench.run;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.FileAppender;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps the log of this JVM's Kafka clients off the terminal. Their errors are in the report. */
public final class ClientLog {
  private static final List<String> PACKAGES =
      List.of("org.apache.kafka.clients", "org.apache.kafka.common");

  private static volatile @Nullable Path written;

  private ClientLog() {}

  /** Appends the clients' log to a file from now on, instead of dropping it. */
  public static void writeTo(Path path) {
    LoggerContext context = context();
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%d{HH:mm:ss.SSS,UTC} %-5level %logger{0}: %msg%n");
    encoder.start();
    FileAppender<ILoggingEvent> file = new FileAppender<>();
    file.setContext(context);
    file.setFile(path.toString());
    file.setEncoder(encoder);
    file.start();
    if (!file.isStarted()) {
      throw new BenchException("cannot write the client log " + path);
    }
    written = path;
    for (String name : PACKAGES) {
      Logger logger = context.getLogger(name);
      logger.setAdditive(false);
      logger.setLevel(Level.INFO);
      logger.addAppender(file);
    }
  }

  static Optional<Path> file() {
    return Optional.ofNullable(written);
  }

  static void dropUnlessWritten() {
    PACKAGES.stream()
        .map(context()::getLogger)
        .filter(Logger::isAdditive)
        .forEach(logger -> logger.setLevel(Level.OFF));
  }

  private static LoggerContext context() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
