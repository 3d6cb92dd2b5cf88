package dev.baton.groups;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;

/** A group shard whose appends and barriers take a millisecond, and a succession of terms on it. */
final class FakeShard {
  private final int index;
  final SequencedMap<ByteString, ByteString> state = new LinkedHashMap<>();
  private Term current;
  private int epoch;
  int appends;

  long heapLimitBytes = Long.MAX_VALUE;
  long rowLimitBytes = Long.MAX_VALUE;

  FakeShard(int index, FakeNode leader) {
    this.index = index;

    elect(leader);
  }

  Term current() {
    return current;
  }

  /** A planned handoff: the old term is closed before the next one opens. */
  void handOff(FakeNode leader) {
    current.close();
    elect(leader);
  }

  /** A failover that the old leader has not noticed. Returns its term, which is still open. */
  Term elect(FakeNode leader) {
    Term old = current;
    current = new Term(leader, ++epoch);
    current.coordinator = new Coordinators().open(current);
    return old;
  }

  final class Term implements GroupShard {
    private final FakeNode node;
    private final int termEpoch;
    private final Random random;
    private final Map<TransactionRows, Long> rowBytes = new EnumMap<>(TransactionRows.class);
    private final Queue<Consumer<Reply>> unanswered = new ArrayDeque<>();
    Coordinator coordinator;
    boolean closed;

    Term(FakeNode node, int termEpoch) {
      this.node = node;
      this.termEpoch = termEpoch;
      random = new Random(termEpoch);
    }

    /** As a seal's commit does for the entries before it. */
    void commitAll() {
      while (!unanswered.isEmpty()) {
        unanswered.remove().accept(Replies.OK);
      }
    }

    void close() {
      closed = true;
      while (!unanswered.isEmpty()) {
        unanswered.remove().accept(Replies.of(Status.NO_LEADER));
      }
      coordinator.close();
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public int epoch() {
      return termEpoch;
    }

    @Override
    public SequencedMap<ByteString, ByteString> state() {
      return state;
    }

    @Override
    public long heapBytes() {
      return state.entrySet().stream()
          .mapToLong(it -> it.getKey().size() + it.getValue().size())
          .sum();
    }

    @Override
    public long heapLimitBytes() {
      return heapLimitBytes;
    }

    @Override
    public long usualHeapLimitBytes() {
      return heapLimitBytes;
    }

    @Override
    public void addRowBytes(TransactionRows kind, long bytes) {
      rowBytes.merge(kind, bytes, Long::sum);
    }

    @Override
    public long rowBytes() {
      return TransactionRows.total(rowBytes);
    }

    @Override
    public boolean hasRoomFor(TransactionRows kind) {
      return rowBytes.getOrDefault(kind, 0L) < rowLimitBytes;
    }

    @Override
    public void append(KeyedWrite write, Consumer<Reply> done) {
      appends++;
      barrier(
          reply -> {
            if (Replies.isOk(reply)) {
              for (KeyedWrite.Pair pair : write.getPairsList()) {
                state.remove(pair.getKey());
                if (pair.hasValue()) {
                  state.put(pair.getKey(), pair.getValue());
                }
              }
            }
            done.accept(reply);
          });
    }

    @Override
    public void countRequest() {}

    @Override
    public void barrier(Consumer<Reply> done) {
      unanswered.add(done);
      node.scheduler()
          .after(
              1,
              () -> {
                if (!unanswered.isEmpty()) {
                  unanswered
                      .remove()
                      .accept(current == this ? Replies.OK : Replies.of(Status.NO_LEADER));
                }
              });
    }

    @Override
    public FakeNode broker() {
      return node;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }
  }
}
