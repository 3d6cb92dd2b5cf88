package dev.baton.kafka.wire;

import dev.baton.core.api.Sender;
import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.model.Invariants;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.socket.ClientLivenessCheck;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** A request on its way to an answer. */
public final class Exchange implements Sender, Runnable {
  /**
   * A larger request takes several round trips, so a close would have caught up with its end. And
   * its answer may be too long to begin with a zero.
   */
  private static final int MAX_PROBED_BYTES = 64 << 10;

  static final long NO_WRITE = Long.MAX_VALUE;

  /** Sees an answer last, and may change it. If it does not pass, the client has been barred. */
  public interface ResponseFilter {
    boolean passes(Object response);
  }

  private enum CatalogCheck {
    NOT_ASKED,
    CONFIRMED,
    FAILED
  }

  private final Client client;
  private final Header header;
  private final NodeRoom room;
  final int wireBytes;
  int requestBytes;
  int fetchQuotaBytes = Integer.MAX_VALUE;
  boolean isCharged;
  boolean hasVouched;
  boolean hasCrossedClose;
  long expandedBytes;
  int partitionBytes;
  int writingWork;
  long arrivedAfterMs;
  long position;

  /** For a write, when it reached the socket. See {@link WaitingWrites}. */
  long waitingSinceMs = NO_WRITE;

  long recordTimestamp;
  Runnable work = () -> {};

  /** The connection's next request, while both are in flight. */
  @Nullable Exchange next;

  private CatalogCheck catalogCheck = CatalogCheck.NOT_ASKED;
  private @Nullable ResponseFilter responseFilter;

  /** An {@link ApiMessage} or a {@link Response}. */
  private @Nullable Object response;

  private @Nullable Supplier<Response> layout;

  private volatile @Nullable ClientLivenessCheck probe;

  /** So many leading zeros of its answer have gone ahead. */
  int bytesSentAhead;

  private boolean change;
  private boolean finished;
  private boolean nextToBeAnswered;
  private @Nullable Runnable whenNext;
  @Nullable Runnable whenWritten;

  private @Nullable Runnable onFinish;

  Exchange(Client client, Header header, int requestBytes, NodeRoom room) {
    this.room = room;
    this.client = client;
    this.header = header;
    this.wireBytes = requestBytes;
    this.requestBytes = requestBytes;
  }

  /** Hands the request to its handler, on the client loop's turn for that. */
  @Override
  public void run() {
    client.received(this);
  }

  public Client client() {
    return client;
  }

  /** Where it began among {@link Client#arrivedBytes}. Under TLS this errs on the high side. */
  public long position() {
    return position;
  }

  public Header header() {
    return header;
  }

  public short version() {
    return header.version();
  }

  /** Whether it is a Produce that can get no answer. None of its batches may be stored. */
  public boolean hasCrossedClose() {
    return hasCrossedClose;
  }

  /** Counts what preparing the request has made against the limits. Only while it is prepared. */
  public void addBytes(int bytes) {
    requestBytes += bytes;
  }

  /** Says what the request's records came to, decompressed. Only while it is prepared. */
  public void setExpandedBytes(long bytes) {
    expandedBytes = bytes;
  }

  /** Counts both for a request whose records were expanded only after it had started. */
  public void grew(int madeBytes, long expandedBytes) {
    requestBytes += madeBytes;
    client.grew(this, madeBytes, expandedBytes);
  }

  /**
   * The records that its client's quota lets a fetch have, but for a first batch. Zero for none.
   */
  public int fetchQuotaBytes() {
    return fetchQuotaBytes;
  }

  /** Whether all earlier requests of its connection have had their answers written. */
  public boolean isNextToBeAnswered() {
    return nextToBeAnswered;
  }

  public void whenNextToBeAnswered(Runnable action) {
    whenNext = action;
  }

  /** Runs the action once the answer is in its socket's buffer, or has been dropped. */
  public void whenWritten(Runnable action) {
    whenWritten = action;
  }

  /** Whether it names so many partitions that they count against the node. */
  public boolean holdsPartitionRoom() {
    return partitionBytes > 0;
  }

  public boolean isPartitionRoomAwaited() {
    return room.partitions.isAwaited();
  }

  public boolean isNodeCrowdedWithAnswers() {
    return room.isCrowdedWithAnswers();
  }

  public void setResponseFilter(ResponseFilter responseFilter) {
    this.responseFilter = responseFilter;
  }

  /** The response is encoded later, so nothing in it may change afterwards. */
  public void answer(ApiMessage response) {
    send(response);
  }

  /** The same, with a layout that is made once the filter has had its say. */
  public void answer(ApiMessage response, Supplier<Response> layout) {
    this.layout = layout;
    send(response);
  }

  public void answer(Response response) {
    send(response);
  }

  private void send(Object response) {
    if (!client.isBarred() && (responseFilter == null || responseFilter.passes(response))) {
      this.response = response;
    } else if (response instanceof Response own) {
      own.release();
    }
    finish();
  }

  /** For one action, which runs however the exchange ends. */
  public void whenFinished(Runnable action) {
    onFinish = action;
  }

  /** Ends the exchange, with no response unless one was given. */
  public void finish() {
    Invariants.check(!finished, "a request is answered once", header);
    finished = true;
    if (onFinish != null) {
      onFinish.run();
    }
    client.finished(this);
  }

  /**
   * Has the catalog brought up to date through a quorum, once for each request. On true the handler
   * must return at once: it will run again, and the client's later requests wait until it has.
   */
  public boolean awaitCatalog() {
    if (catalogCheck != CatalogCheck.NOT_ASKED) {
      return false;
    }
    client.holdForCatalog(this);
    return true;
  }

  /**
   * The same for a request that changes something. The client's later requests then wait until it
   * is answered.
   */
  public boolean awaitCatalogToChange() {
    if (awaitCatalog()) {
      return true;
    }
    if (probe == null && requestBytes <= MAX_PROBED_BYTES) {
      client.holdForProbe(this);
      return true;
    }
    change = true;
    client.holdBehindChange();
    return false;
  }

  /**
   * The handler must return at once. It runs again when the returned action does, and the client's
   * later requests wait until then.
   */
  public Runnable suspend() {
    return client.hold(this);
  }

  public boolean isChange() {
    return change;
  }

  /**
   * False once the client has hung up, or if the request may have lain through a stall of this
   * node. It costs a system call. Ask after reading the state that a change rests on.
   */
  @Override
  public boolean isWaiting() {
    ClientLivenessCheck last = probe;
    return client.awaits(this) && (last == null || !last.hasFailed());
  }

  /** The longest that it can have been on this machine. That errs by up to half a second. */
  public long maxAgeMs() {
    return client.maxAgeMs(this);
  }

  @Override
  public void probe() {
    // A Produce has a short answer, and its client's close can wait behind further batches.
    if (probe == null && (requestBytes <= MAX_PROBED_BYTES || header.apiKey() == ApiKeys.PRODUCE)) {
      probe(() -> {});
    }
  }

  void probe(Runnable done) {
    ClientLivenessCheck started = client.newProbe(this, done);
    probe = started;
    started.start();
  }

  @Override
  public boolean isBeingProbed() {
    ClientLivenessCheck last = probe;
    return last != null && last.isRunning();
  }

  /** Whether a topic's absence from the catalog is a fact that this client may be told. */
  public boolean isCatalogConfirmed() {
    return catalogCheck == CatalogCheck.CONFIRMED;
  }

  /**
   * As {@link Mirror#ask}, for a question that handles the client's own data. If it cannot cope
   * with that, the client loses its connection and the node goes on.
   */
  public <T> void ask(Mirror mirror, Mirror.Question<T> question, Consumer<T> then) {
    mirror.<Runnable>ask(
        (core, back) -> {
          try {
            question.ask(core, answer -> back.accept(() -> then.accept(answer)));
          } catch (BrokenInvariant brokenInvariant) {
            throw brokenInvariant;
          } catch (RuntimeException e) {
            back.accept(() -> client.failed(this, e));
          }
        },
        Runnable::run);
  }

  /**
   * Runs a step here and now. If it cannot cope with the request, that costs only the connection.
   */
  public void guard(Runnable step) {
    client.guard(this, step);
  }

  void catalogChecked(boolean confirmed) {
    catalogCheck = confirmed ? CatalogCheck.CONFIRMED : CatalogCheck.FAILED;
  }

  void becomeNextToBeAnswered() {
    nextToBeAnswered = true;
    if (whenNext != null) {
      whenNext.run();
    }
  }

  boolean isFinished() {
    return finished;
  }

  /** What to encode. For the client's loop, and only once. */
  Object layOut(Object response) {
    return layout == null ? response : layout.get();
  }

  @Nullable Object response() {
    return response;
  }
}
