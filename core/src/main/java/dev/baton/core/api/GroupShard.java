package dev.baton.core.api;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One term of leadership of a group shard, as its coordinator sees it. */
public interface GroupShard {
  /**
   * In the state of a shard that has gone on after the loss of its disks, until its coordinator has
   * collected its groups from the data partitions. The value is the shard's epoch at that time, as
   * a decimal number. Below feature level 8 it may be empty.
   */
  ByteString REBUILT_KEY = ByteString.fromHex("ff0d");

  /** Runs a shard's groups from the start of a term until its end. */
  interface Coordinator {
    /**
     * Answers a {@code Request.group}. {@code NO_LEADER} says that the request had no effect, and
     * sends it on to the next coordinator.
     */
    void handle(ByteString request, Consumer<Reply> done);

    /**
     * Answers a partition in which a transaction has stayed open for some seconds. It asks again
     * for as long as that lasts. After {@code OK} with a marker, the partition appends that marker,
     * so an abort needs a quorum's proof. {@code OK} with none says that the transaction goes on,
     * and that the partition is enrolled in it.
     */
    default void resolve(Request.Resolve question, Consumer<Reply> done) {
      done.accept(Replies.refused("this shard coordinates no transactions"));
    }

    /**
     * Aborts every undecided transaction that has one of these participants. {@code OK} says that
     * no later term can commit one.
     */
    default void abortUndecided(Request.Loss loss, Consumer<Reply> done) {
      done.accept(Replies.OK);
    }

    /** About how much heap its groups take beside the shard's state. */
    long heapBytes();

    /** The same for its {@link TransactionRows}. */
    default long rowBytes() {
      return 0;
    }

    /** Until then {@link #heapBytes} may have far to grow. */
    boolean isLoaded();

    /**
     * The term is over: the shard was sealed, or its leader deposed. Every append and barrier has
     * been answered, and no request follows. Requests in progress must still be answered.
     */
    void close();
  }

  /** Starts a coordinator, once the term's first entry has committed. */
  interface CoordinatorFactory {
    Coordinator open(GroupShard shard);
  }

  int index();

  /** The shard's leader epoch. It rises with every term, across clusters too. */
  int epoch();

  /** The committed state: the last value of each key, in order of last write. */
  SequencedMap<ByteString, ByteString> state();

  /** About how much heap the groups take in the committed state. */
  long heapBytes();

  /** How much its nodes have room for. */
  long heapLimitBytes();

  /** The same by the limits on groups alone, which other kinds of state do not lower. */
  long usualHeapLimitBytes();

  /** Takes a change in what such rows need in the coordinator's memory. */
  void addRowBytes(TransactionRows kind, long bytes);

  /** What all of them need. */
  long rowBytes();

  boolean hasRoomFor(TransactionRows kind);

  /** Appends in order. After any reply but {@code OK}, the term is about to end. */
  void append(KeyedWrite write, Consumer<Reply> done);

  /** Confirms through a quorum that the term has not ended. */
  void barrier(Consumer<Reply> done);

  /** Adds to the shard's weight, so that its node is given less else to lead. */
  void countRequest();

  default void count(Observer.Event event) {}

  Broker broker();

  RandomGenerator random();
}
