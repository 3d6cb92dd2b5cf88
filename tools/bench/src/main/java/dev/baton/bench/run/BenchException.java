package dev.baton.bench.run;

import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExitCodeGenerator;

/** The bench could not do its own job. The message is one line, fit to show to a user. */
public final class BenchException extends RuntimeException implements IExitCodeGenerator {
  private static final long serialVersionUID = 1L;

  public BenchException(String message) {
    super(message);
  }

  private BenchException(String message, Throwable cause) {
    super(message, cause);
  }

  @Override
  public int getExitCode() {
    return ExitCode.SOFTWARE;
  }

  public static BenchException of(String action, Throwable cause) {
    return new BenchException(action + ": " + reasonFor(cause), cause);
  }

  /** Names the innermost cause, because Kafka's outer ones only say what was being done. */
  public static String reasonFor(Throwable cause) {
    Throwable root = cause;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return root.getMessage() == null ? root.toString() : root.getMessage();
  }
}
