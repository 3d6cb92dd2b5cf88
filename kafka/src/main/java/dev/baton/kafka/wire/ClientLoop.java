package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.memory.SharedBytes;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.mirror.TaskQueue;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * What the connections on one client loop share. Reading, handling and writing each take all of a
 * turn's requests together, which keeps their code in the cache and lets answers share a write.
 */
record ClientLoop(
    ScheduledExecutorService events,
    RandomGenerator random,
    Map<ApiKeys, Api> apis,
    Clients clients,
    LoopCounters counters,
    Throttles throttles,
    NodeRoom room,
    TaskQueue toHandlers,
    TaskQueue toSockets,
    Admission admission,
    WriteTimer writeTimer,
    SharedBytes.Line forRequestRoom,
    SharedBytes.Line forAnswerRoom) {
  private static final RefusalLog LOG = new RefusalLog(ClientLoop.class);

  static ClientLoop of(
      ScheduledExecutorService loop,
      Acceptor.Handlers handlers,
      int maxQueuedWork,
      int shares,
      NodeRoom room,
      RandomGenerator random) {
    Mirror mirror = handlers.mirror();
    var toHandlers =
        new TaskQueue(
            mirror.scheduler()::soon,
            tasks -> {
              // A request may follow an answer that another loop has given.
              mirror.catchUp();
              tasks.forEach(Runnable::run);
            });
    var admission =
        new Admission(
            loop,
            task -> toHandlers.execute(() -> mirror.afterRoundTrip(task)),
            maxQueuedWork,
            Limits.WRITING_WORK / shares,
            mirror::isOutOfCredit,
            mirror.scheduler());
    return new ClientLoop(
        loop,
        random,
        handlers.apis(),
        handlers.clients(),
        handlers.counters(),
        handlers.throttles(),
        room,
        toHandlers,
        toSockets(loop),
        admission,
        new WriteTimer(mirror.scheduler()),
        room.requests.newLine(loop),
        room.unsent.newLine(loop));
  }

  /** One client's failure does not strand the answers that are written with it. */
  static TaskQueue toSockets(Executor loop) {
    return new TaskQueue(
        loop,
        tasks -> {
          for (Runnable task : tasks) {
            try {
              task.run();
            } catch (RuntimeException | Error e) {
              LOG.warn("A client's socket failed: " + e);
            }
          }
        });
  }
}
