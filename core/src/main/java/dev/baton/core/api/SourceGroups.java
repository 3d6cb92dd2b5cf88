package dev.baton.core.api;

import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.function.Consumer;

/**
 * The group coordinators of a Kafka that Baton is a client of. It is asked, and answers, on the
 * protocol loop, with one call at a time for a group. A call that fails may have taken effect.
 */
public interface SourceGroups {
  /** An offset of -1 says that the group has none there. Only a commit has Kafka's leader epoch. */
  record Position(String topic, int partition, long offset, String metadata, int leaderEpoch) {
    public static final int NO_EPOCH = -1;

    public Position(String topic, int partition, long offset, String metadata) {
      this(topic, partition, offset, metadata, NO_EPOCH);
    }

    public Position withEpoch(int epoch) {
      return new Position(topic, partition, offset, metadata, epoch);
    }
  }

  /** The cause is a clause for operators. */
  record Failure(String cause, boolean hasMembers) {
    public static final Failure HAS_MEMBERS = new Failure("it has members on Kafka", true);

    public Failure(String cause) {
      this(cause, false);
    }
  }

  /** Who is in a group, or else from when Kafka counts the age of its offsets. */
  enum Standing {
    HELD,
    HAS_MEMBERS,
    /** All expire together, however lately they were committed. */
    DATED_BY_LAST_LEAVE,
    /** So is a group that Kafka lacks, and one of the consumer protocol. */
    DATED_BY_COMMITS
  }

  void describe(String group, Consumer<Standing> done, Consumer<Failure> failed);

  /** Makes an empty group {@link Standing#DATED_BY_COMMITS}. It fails before Kafka 4. */
  void dateByCommits(String group, Runnable done, Consumer<Failure> failed);

  /** Gives the offsets that the group has, and changes nothing. */
  void read(String group, Consumer<List<Position>> done, Consumer<Failure> failed);

  /**
   * Makes this node the group's only member, or keeps it so, which shuts out all other members and
   * their commits. Then it reads. It takes the place of any other node of Baton.
   */
  void hold(String group, Consumer<List<Position>> done, Consumer<Failure> failed);

  /** Fails unless the last {@link #hold} still stands. */
  void commit(String group, List<Position> offsets, Runnable done, Consumer<Failure> failed);

  /** Ends the hold of any node. */
  void leave(String group, Runnable done, Consumer<Failure> failed);

  /** Whether Kafka is known to have deleted it, even if another topic now has its name. */
  boolean hasDeleted(Topic topic);

  /** Replaces what the status says of a shard that this node coordinates. Empty says nothing. */
  void note(int shard, String text);
}
