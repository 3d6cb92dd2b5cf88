package dev.baton.core.call;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Keeps batches without sequence numbers in order through a handoff. One sent straight to the new
 * leader would overtake those that the old leader is still forwarding, and nothing could tell. So
 * when a partition's leader changes, later batches wait until the earlier ones are answered.
 */
public final class UnsequencedWrites {
  private static final class Line {
    final Queue<Runnable> waiting = new ArrayDeque<>(1);
    int leaderEpoch;
    int unanswered;
  }

  private final Host host;
  private final Calls calls;
  private final Map<PartitionId, Line> lines = new HashMap<>();

  public UnsequencedWrites(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
  }

  public static boolean isUnsequenced(Request request) {
    return Requests.isProduce(request) && !request.getWrite().getRecords().hasProducerId();
  }

  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    Line line = lines.computeIfAbsent(partition, _ -> new Line());
    line.waiting.add(
        () ->
            calls.call(
                partition,
                request,
                reply -> {
                  line.unanswered--;
                  done.accept(reply);
                  host.scheduler().soon(() -> advance(partition, line));
                }));
    advance(partition, line);
  }

  private void advance(PartitionId partition, Line line) {
    Route route = host.routes().get(partition);
    int leaderEpoch = route == null ? -1 : route.getLeaderEpoch();
    while (!line.waiting.isEmpty() && (line.unanswered == 0 || line.leaderEpoch == leaderEpoch)) {
      line.leaderEpoch = leaderEpoch;
      line.unanswered++;
      line.waiting.remove().run();
    }
    if (line.unanswered == 0) {
      lines.remove(partition, line);
    }
  }
}
