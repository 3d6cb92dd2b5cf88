package dev.baton.kafka.wire;

import java.util.function.BiConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** One kind of request: the versions that Baton speaks, and what serves it. */
public record Api(short minVersion, short maxVersion, Parser<?> parser, Handler<Object> handler) {
  /** Reads a request's body. */
  public interface Parser<R> {
    R parse(RequestReader in, short version);
  }

  /** A request of Baton's own class whose sender may not repeat it, even with no answer. */
  public interface MaybeSentOnce {
    boolean isSentOnce();
  }

  /** A request with record batches. */
  public interface WithBatches {
    /** The timestamp at which its oldest batch ends, once it is prepared. Negative for none. */
    long oldestBatchTimestamp();
  }

  /** Serves a request in two steps. */
  public interface Handler<R> {
    /** Runs as the request is read, and gives the step that runs in the connection's order. */
    Runnable prepare(Exchange exchange, R request);
  }

  /** Gives {@code NONE}, or the error for a topic that a request names by name or by id. */
  public interface TopicCheck {
    Errors of(String name, Uuid id);
  }

  /** A step that was prepared before its request could be authorized. */
  public interface TopicStep extends Runnable {
    boolean allTopicsPass(TopicCheck check);

    /** Leaves out each topic that fails the check, and answers for it with the check's error. */
    void refuseTopics(TopicCheck check);
  }

  /** For a request that is served in one step. */
  public static <R> Api of(int min, int max, Class<R> type, BiConsumer<Exchange, R> serve) {
    return prepared(min, max, type, (exchange, request) -> () -> serve.accept(exchange, request));
  }

  public static <R> Api prepared(int min, int max, Class<R> type, Handler<R> handler) {
    return parsed(min, max, type, (in, version) -> type.cast(in.readGenerated(version)), handler);
  }

  /** For a request that is not read into Kafka's class for it. */
  public static <R> Api parsed(
      int min, int max, Class<R> type, Parser<R> parser, Handler<R> handler) {
    return new Api(
        (short) min,
        (short) max,
        parser,
        (exchange, request) -> handler.prepare(exchange, type.cast(request)));
  }

  public Api withHandler(Handler<Object> other) {
    return new Api(minVersion, maxVersion, parser, other);
  }

  boolean speaks(short version) {
    return version >= minVersion && version <= maxVersion;
  }
}
