package dev.baton.core.call;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.leg.Host;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.BarrierRequest.AwaitLastWrites;
import dev.baton.core.model.BarrierRequest.NoticeOfRejoin;
import dev.baton.core.model.BarrierRequest.ToNode;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps a producer without sequence numbers in order when it turns to a new leader. Its first batch
 * there would overtake those that the old leader is still forwarding, and nothing could tell. So
 * that node first asks the old one, which answers once all that has reached it is read, forwarded
 * and answered.
 */
public final class UnsequencedWrites {
  /** The longest that the old leader takes to read its backlog. librdkafka waits for 60 s. */
  public static final long LONGEST_BACKLOG_MS = 50_000;

  private static final class Line {
    long started;

    /** The numbers of the batches without an answer, each with what waits for it. */
    final NavigableMap<Long, List<Runnable>> open = new TreeMap<>();

    /** Whatever waited for this batch goes on waiting for any earlier one. */
    void close(long number) {
      List<Runnable> behind = requireNonNull(open.remove(number));
      Map.Entry<Long, List<Runnable>> earlier = open.lowerEntry(number);
      if (earlier == null) {
        behind.forEach(Runnable::run);
      } else {
        earlier.getValue().addAll(behind);
      }
    }
  }

  private final Host host;
  private final Calls calls;
  private final Map<PartitionId, Line> lines = new HashMap<>();
  private Broker.Intake intake = (_, _, done) -> done.run();
  private Consumer<String> rejoinListener = _ -> {};

  public UnsequencedWrites(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
  }

  /** Answers a new leader's question, and passes any other call on. */
  public void onCall(Member from, PartitionId partition, Call call) {
    if (!(BarrierRequest.of(call.getRequest()) instanceof ToNode question)) {
      calls.onCall(from, partition, call);
      return;
    }
    Consumer<Reply> answer = calls.accept(from, call);
    if (answer == null) {
      return;
    }
    switch (question) {
      case AwaitLastWrites _ ->
          calls.afterBatchesThatNeed(from.getNode(), () -> answer.accept(Replies.OK));
      case NoticeOfRejoin notice -> onNotice(notice, answer);
      case AwaitEarlierWrites earlier ->
          intake.afterUnreadWrites(
              partition, earlier, () -> afterAnswers(partition, () -> answer.accept(Replies.OK)));
    }
  }

  private void onNotice(NoticeOfRejoin notice, Consumer<Reply> answer) {
    if (notice.willRejoin()) {
      rejoinListener.accept(notice.consumer());
    }
    // A node of feature level 5 also asks where that consumer last fetched. It would give clients
    // the offset of any other answer as the partition's end.
    answer.accept(Replies.of(Status.NOT_FOUND));
  }

  public void onRejoinNotice(Consumer<String> listener) {
    rejoinListener = listener;
  }

  public void setIntake(Broker.Intake intake) {
    this.intake = intake;
  }

  /** For a barrier that names a node. Only one with a writer awaits a node that is down. */
  public void askNode(int node, PartitionId partition, Request barrier, Consumer<Reply> done) {
    Route route = host.routes().get(partition);
    if (barrier.hasWriter() && BarrierRequest.of(barrier) instanceof AwaitEarlierWrites earlier) {
      calls.awaitFormerLeader(partition, earlier, () -> done.accept(Replies.OK));
    } else if (route == null || node == host.node() || !host.directory().isUp(node)) {
      host.scheduler().soon(() -> done.accept(Replies.of(Status.NO_LEADER)));
    } else {
      calls.callThrough(node, route, barrier, done);
    }
  }

  private void afterAnswers(PartitionId partition, Runnable done) {
    Line line = lines.get(partition);
    if (line == null) {
      done.run();
    } else {
      line.open.lastEntry().getValue().add(done);
    }
  }

  public static boolean isUnsequenced(Request request) {
    return Requests.isProduce(request) && !request.getWrite().getRecords().hasProducerId();
  }

  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    Line line = lines.computeIfAbsent(partition, _ -> new Line());
    long number = line.started++;
    line.open.put(number, new ArrayList<>());
    calls.call(
        partition,
        request,
        reply -> {
          done.accept(reply);
          line.close(number);
          if (line.open.isEmpty()) {
            lines.remove(partition, line);
          }
        });
  }
}
