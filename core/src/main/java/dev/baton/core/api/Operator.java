package dev.baton.core.api;

import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** What an operator can ask of any node. A reply other than {@code OK} has a one-line reason. */
public interface Operator {
  /** What an operator may accept, so that a move starts or goes on in spite of it. */
  enum Risk {
    REPLICATION,
    DISK,
    HEALTH,
    CLIENTS,
    LINK
  }

  /**
   * Zero for a limit asks for its default. No topics and zero percent means everything.
   *
   * @param exclude those of the topics that stay where they are
   * @param percent the share of the topics' partitions to move
   * @param copyFirst whether history is copied before each seal
   * @param hold whether the source keeps its copies until {@link #releaseMove}
   * @param linkBytesPerSecond for all that the clusters' nodes send each other, each way
   * @param copyAfter the opposite of {@code copyFirst}. With neither, history is copied first only
   *     over a distant or limited link
   */
  record MoveRequest(
      String from,
      String to,
      List<String> topics,
      List<String> exclude,
      int handoffsPerSecond,
      long copyBytesPerSecond,
      int percent,
      boolean copyFirst,
      boolean hold,
      List<Risk> accept,
      int maxWaitMs,
      long linkBytesPerSecond,
      boolean copyAfter) {
    public MoveRequest(
        String from,
        String to,
        List<String> topics,
        List<String> exclude,
        int handoffsPerSecond,
        long copyBytesPerSecond,
        int percent,
        boolean copyFirst,
        boolean hold,
        List<Risk> accept,
        int maxWaitMs) {
      this(
          from,
          to,
          topics,
          exclude,
          handoffsPerSecond,
          copyBytesPerSecond,
          percent,
          copyFirst,
          hold,
          accept,
          maxWaitMs,
          0,
          false);
    }

    public MoveRequest(
        String from,
        String to,
        List<String> topics,
        List<String> exclude,
        int handoffsPerSecond,
        long copyBytesPerSecond,
        int percent,
        boolean copyFirst,
        boolean hold,
        List<Risk> accept) {
      this(
          from,
          to,
          topics,
          exclude,
          handoffsPerSecond,
          copyBytesPerSecond,
          percent,
          copyFirst,
          hold,
          accept,
          0);
    }

    public MoveRequest(
        String from,
        String to,
        List<String> topics,
        int handoffsPerSecond,
        long copyBytesPerSecond) {
      this(
          from,
          to,
          topics,
          List.of(),
          handoffsPerSecond,
          copyBytesPerSecond,
          0,
          false,
          false,
          List.of());
    }
  }

  /**
   * Without {@code acceptLoss}, nothing changes.
   *
   * @param stopped the operator's word on each {@link UnheardNode}
   */
  record AbandonRequest(String cluster, boolean acceptLoss, List<Integer> stopped) {}

  /** The same terms, for {@link #recover}. */
  record RecoverRequest(boolean acceptLoss, List<Integer> stopped) {}

  /** Zero leaves a limit as it is. */
  record MoveLimits(
      int handoffsPerSecond, long copyBytesPerSecond, int maxWaitMs, long linkBytesPerSecond) {
    public MoveLimits(int handoffsPerSecond, long copyBytesPerSecond, int maxWaitMs) {
      this(handoffsPerSecond, copyBytesPerSecond, maxWaitMs, 0);
    }
  }

  /**
   * Starts this node's cluster, once, on the nodes that are connected now. Only the cluster's first
   * seed accepts it. With a link, the cluster joins that realm. Repeating it is harmless.
   */
  default void init(Consumer<Reply> done) {
    init(/* autoCreateTopics= */ false, done);
  }

  /** The same, with the first value of {@code auto.create.topics.enable} if it founds a realm. */
  void init(boolean autoCreateTopics, Consumer<Reply> done);

  Adopter adopter();

  /** This node's present view. It asks nobody, so it answers even when much is down. */
  void status(Consumer<RealmStatus> done);

  /** Every partition's route, also from this node's present view. */
  void partitions(Consumer<PartitionStatus.All> done);

  /** One page of the clients that the nodes have seen. */
  void clients(ClientStatus.Query query, Consumer<ClientStatus.Page> done, Consumer<Reply> failed);

  /** Checks and estimates a move, and changes nothing. */
  void planMove(MoveRequest request, Consumer<MovePlan> done, Consumer<Reply> failed);

  /** Answered once the move is durable. It takes over from a move the other way. */
  void startMove(MoveRequest request, Consumer<Reply> done);

  /** Changes the latest move's pace, and leaves it paused if it is. */
  void limitMove(MoveLimits limits, Consumer<Reply> done);

  void pauseMove(Consumer<Reply> done);

  void resumeMove(Consumer<Reply> done);

  void cancelMove(Consumer<Reply> done);

  /** Checks and estimates {@link #moveBack}, and changes nothing. */
  void planMoveBack(List<Risk> accept, Consumer<MovePlan> done, Consumer<Reply> failed);

  /** Undoes the latest wave, with the checks of any move. Repeating it changes nothing. */
  void moveBack(List<Risk> accept, Consumer<Reply> done);

  /** Ends a hold, so that the standbys delete their copies. */
  void releaseMove(List<Risk> accept, Consumer<Reply> done);

  /** The latest move, if there has been one. */
  void moveStatus(Consumer<Optional<MoveStatus>> done);

  void inspect(Inspection.Request request, Consumer<Inspection> done, Consumer<Reply> failed);

  /** {@code OK} only when the cluster may be switched off for good. */
  void retire(String cluster, List<Risk> accept, Consumer<Reply> done);

  /** Gives up what only a lost cluster held. Repeat it until the answer says that it is done. */
  void abandon(AbandonRequest request, Consumer<Losses> done, Consumer<Reply> failed);

  /**
   * Lets partitions that have lost too many disks go on from their best copies. Repeat it until the
   * answer says that it is done.
   */
  void recover(RecoverRequest request, Consumer<RecoveryPlan> done, Consumer<Reply> failed);

  /** The same, with changes made only while the sender waits for them. Any thread may ask. */
  Operator onBehalfOf(Sender sender);
}
