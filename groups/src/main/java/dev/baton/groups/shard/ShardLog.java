package dev.baton.groups.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.proto.CatalogMark;
import dev.baton.groups.request.PendingRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A term's writes to its shard, and the waits that make answers safe. Memory runs ahead of the log,
 * so nothing is told to a client until the writes before it have committed. After a failed write
 * memory is wrong, and the term answers nothing more.
 *
 * <p>Kafka's keys start with a record type, which is never negative. Baton's start with 0xFF.
 */
public final class ShardLog {
  public static final ByteString TOPIC_INDEX_PREFIX = ByteString.fromHex("ff01");
  public static final ByteString DEPARTURES_PREFIX = ByteString.fromHex("ff03");
  public static final ByteString LEFTOVERS_PREFIX = ByteString.fromHex("ff04");
  public static final ByteString JOINS_PREFIX = ByteString.fromHex("ff05");
  public static final ByteString SESSIONS_PREFIX = ByteString.fromHex("ff06");
  static final ByteString SERVED_KEY = ByteString.fromHex("ff07");
  static final ByteString ROSTER_HEAD_PREFIX = ByteString.fromHex("ff08");
  static final ByteString ROSTER_MEMBER_PREFIX = ByteString.fromHex("ff09");
  static final ByteString ROSTER_TOPICS_PREFIX = ByteString.fromHex("ff0a");
  static final ByteString ENDS_PREFIX = ByteString.fromHex("ff0b");
  static final ByteString EVICTIONS_PREFIX = ByteString.fromHex("ff0c");
  public static final ByteString TRANSACTION_CLOCK_KEY = ByteString.fromHex("ff0e");
  public static final ByteString REBUILT_TIME_KEY = ByteString.fromHex("ff19");
  // TransactionRows has ff0f and ff10.
  public static final ByteString IMPORTS_PREFIX = ByteString.fromHex("ff12");
  public static final ByteString SIDES_PREFIX = ByteString.fromHex("ff1a");
  private static final ByteString CATALOG_KEY = ByteString.fromHex("ff02");

  private static final Reply LOST = Replies.of(Status.OUTCOME_UNKNOWN);

  private record Waiter(long appends, Runnable action, Runnable onEnd) {}

  private final GroupShard shard;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Queue<Consumer<Boolean>> unproven = new ArrayDeque<>();
  private boolean proving;
  private long appended;
  private long committed;
  private long catalogVersion;
  private boolean ended;

  public ShardLog(GroupShard shard) {
    this.shard = shard;
    ByteString mark = shard.state().get(CATALOG_KEY);
    catalogVersion = mark == null ? 0 : parse(CatalogMark.parser(), mark).getVersion();
  }

  static boolean isKafkaKey(ByteString key) {
    return key.byteAt(0) >= 0;
  }

  /** Visits the shard's pairs under a prefix, each by the text that follows it in the key. */
  public static void forEachUnder(
      GroupShard shard, ByteString prefix, BiConsumer<String, ByteString> visitor) {
    shard
        .state()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                visitor.accept(key.substring(prefix.size()).toStringUtf8(), value);
              }
            });
  }

  public static <T> T parse(Parser<T> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A group shard holds a value that it did not write", e);
    }
  }

  public boolean isEnded() {
    return ended;
  }

  /**
   * Whether this node lacks topics that an earlier coordinator knew. Kafka's coordinator would take
   * them for deleted, and revoke their partitions.
   */
  public boolean isCatalogBehind() {
    return shard.broker().catalog().version() < catalogVersion;
  }

  public void append(KeyedWrite.Builder write, Runnable onCommit) {
    if (ended) {
      return;
    }
    long version = shard.broker().catalog().version();
    if (version > catalogVersion) {
      catalogVersion = version;
      var mark = CatalogMark.newBuilder().setVersion(version).build();
      write.addPairsBuilder().setKey(CATALOG_KEY).setValue(mark.toByteString());
    }
    appended++;
    shard.append(
        write.build(),
        reply -> {
          if (!Replies.isOk(reply)) {
            end();
          } else if (!ended) {
            committed++;
            onCommit.run();
            while (!waiters.isEmpty() && waiters.element().appends() <= committed) {
              waiters.remove().action().run();
            }
          }
        });
  }

  /** Runs the action once the writes so far have committed, or else hands any request back. */
  public void afterWrites(@Nullable PendingRequest pending, Runnable action) {
    if (ended) {
      handBack(pending);
    } else if (committed == appended) {
      action.run();
    } else {
      waiters.add(new Waiter(appended, action, () -> handBack(pending)));
    }
  }

  /** Answers a node's call once the writes so far have committed, or else has it repeated. */
  public void replyAfterWrites(Reply reply, Consumer<Reply> done) {
    if (ended || committed == appended) {
      done.accept(ended ? LOST : reply);
    } else {
      waiters.add(new Waiter(appended, () -> done.accept(reply), () -> done.accept(LOST)));
    }
  }

  /** The same, and only if no later term had begun when this was called. */
  public void replyProven(Reply reply, Consumer<Reply> done) {
    proveWithOthers(
        current -> {
          if (current) {
            replyAfterWrites(reply, done);
          } else {
            done.accept(LOST);
          }
        });
  }

  /** As {@link #afterWrites}, and only if no later term had begun when this was called. */
  public void afterProof(PendingRequest pending, Runnable action) {
    prove(
        current -> {
          if (current) {
            afterWrites(pending, action);
          } else {
            pending.handBack();
          }
        });
  }

  /** Asks a quorum whether this is still the shard's latest term. */
  public void prove(Consumer<Boolean> done) {
    if (ended) {
      done.accept(false);
    } else {
      shard.barrier(reply -> done.accept(Replies.isOk(reply)));
    }
  }

  /** The same for what is asked all day: those that come during one round share the next. */
  public void proveWithOthers(Consumer<Boolean> done) {
    unproven.add(done);
    if (!proving) {
      proveUnproven();
    }
  }

  private void proveUnproven() {
    int asked = unproven.size();
    proving = asked > 0;
    if (proving) {
      prove(
          current -> {
            for (int left = asked; left > 0; left--) {
              unproven.remove().accept(current);
            }
            proveUnproven();
          });
    }
  }

  /** Gives an answer that would be wrong if it came from a deposed coordinator's memory. */
  public void answerProven(PendingRequest pending, ApiMessage response) {
    afterProof(pending, () -> pending.answer(response));
  }

  /** The same for an answer that may be larger than the client's node has room for. */
  public void answerIfRoom(PendingRequest pending, ApiMessage response) {
    if (pending.hasRoomFor(response)) {
      answerProven(pending, response);
    } else {
      pending.refuseAsTooLarge();
    }
  }

  /**
   * "Carry on" needs no proof: it grants nothing, and a deposed coordinator's commits are fenced.
   */
  void answerHeartbeat(PendingRequest pending, ApiMessage response, boolean carryOn) {
    if (carryOn) {
      afterWrites(pending, () -> pending.answer(response));
    } else {
      answerProven(pending, response);
    }
  }

  /** Runs a step of a request, which may refuse it by throwing, unless the term is over. */
  public void step(PendingRequest pending, Runnable step) {
    if (ended) {
      pending.handBack();
      return;
    }
    try {
      step.run();
    } catch (ApiException refusal) {
      answerProven(pending, pending.failure(refusal));
    }
  }

  /** Runs a step once a topic's absence from the catalog is a fact. */
  public void stepWithCurrentCatalog(PendingRequest pending, Runnable step) {
    shard
        .broker()
        .topics()
        .confirm(
            reply -> {
              if (Replies.isOk(reply) && !isCatalogBehind()) {
                step(pending, step);
              } else {
                pending.tryLater();
              }
            });
  }

  public void end() {
    ended = true;
    while (!waiters.isEmpty()) {
      waiters.remove().onEnd().run();
    }
  }

  private static void handBack(@Nullable PendingRequest pending) {
    if (pending != null) {
      pending.handBack();
    }
  }
}
