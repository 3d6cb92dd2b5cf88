package dev.baton.kafka.mirror;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.WorkingSets;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** It runs twice: on the protocol loop to call, and back on its client loop with the reply. */
final class PartitionCall implements Runnable, Consumer<Reply> {
  private final Broker broker;
  private final Publisher.Subscriber subscriber;
  private final PartitionId partition;
  private final Request request;
  private final Consumer<Reply> done;
  private @Nullable Reply reply;

  PartitionCall(
      Broker broker,
      Publisher.Subscriber subscriber,
      PartitionId partition,
      Request request,
      Consumer<Reply> done) {
    this.broker = broker;
    this.subscriber = subscriber;
    this.partition = partition;
    this.request = request;
    this.done = done;
    // A message remembers its size, so the busier loop need not work it out.
    var _ = request.getWrite().getRecords().getSerializedSize();
  }

  /** Runs a client loop's tasks on the protocol loop, and tells the broker of calls ahead. */
  static void runAll(Broker broker, List<Runnable> tasks) {
    var partitions = new long[Math.min(tasks.size(), WorkingSets.PARTITIONS_AT_ONCE)];
    for (int from = 0; from < tasks.size(); from += partitions.length) {
      int to = Math.min(from + partitions.length, tasks.size());
      int count = 0;
      for (int i = from; i < to; i++) {
        // Looking inside a request also fetches it from the cache of the core that made it.
        if (tasks.get(i) instanceof PartitionCall call
            && !call.request.getWrite().getRecords().getPayload().isEmpty()) {
          partitions[count++] = call.partition.packed();
        }
      }
      broker.prefetch(partitions, count);
      for (int i = from; i < to; i++) {
        tasks.get(i).run();
      }
    }
  }

  @Override
  public void run() {
    if (reply == null) {
      broker.call(partition, request, this);
    } else {
      done.accept(reply);
    }
  }

  @Override
  public void accept(Reply given) {
    reply = given;
    subscriber.post(this);
  }
}
