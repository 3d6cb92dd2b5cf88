package dev.baton.bench;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code baton bench}. A subclass may find the brokers another way, in {@link #bootstrap}. */
@Command(name = "bench", description = "Run stock Kafka clients, and check every answer.")
public class BenchCommand implements Callable<Integer> {
  @Option(names = "--bootstrap", paramLabel = "HOST:PORT[,...]", description = "Any brokers.")
  private @Nullable String bootstrap;

  /** The brokers' addresses, as in {@code bootstrap.servers}. */
  protected String bootstrap() throws Exception {
    if (bootstrap == null) {
      throw new BenchException("name the brokers with --bootstrap HOST:PORT");
    }
    return bootstrap;
  }

  @Override
  public Integer call() throws Exception {
    throw new UnsupportedOperationException(bootstrap());
  }
}
