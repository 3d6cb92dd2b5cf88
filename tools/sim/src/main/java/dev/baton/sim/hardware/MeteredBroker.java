package dev.baton.sim.hardware;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands between a port and its broker, and charges the protocol loop for calls and reads. */
final class MeteredBroker implements InvocationHandler {
  private final Broker broker;
  private final NodeProcess process;

  private MeteredBroker(Broker broker, NodeProcess process) {
    this.broker = broker;
    this.process = process;
  }

  static Broker of(Broker broker, NodeProcess process) {
    return (Broker)
        Proxy.newProxyInstance(
            Broker.class.getClassLoader(),
            new Class<?>[] {Broker.class},
            new MeteredBroker(broker, process));
  }

  @Override
  @SuppressWarnings("unchecked") // Each of these methods takes its callback last.
  public @Nullable Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "call" ->
          args[args.length - 1] =
              call(
                  (PartitionId) args[0],
                  (Request) args[1],
                  (Consumer<Reply>) args[args.length - 1]);
      case "read", "fetch", "readAtLeader" ->
          args[args.length - 1] = read((Consumer<Broker.Reading>) args[args.length - 1]);
      default -> {}
    }
    try {
      return method.invoke(broker, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private Consumer<Reply> call(PartitionId partition, Request request, Consumer<Reply> done) {
    int bytes = request.getSerializedSize();
    process.chargeTraffic(
        request.hasBarrier() ? Purpose.FETCHES : Purpose.LIVE, Costs.CALL.of(bytes));
    if (!request.getWrite().hasRecords()) {
      return done;
    }
    Runnable answered = process.takeWrite(partition, request.getWrite().getRecords());
    return reply -> {
      answered.run();
      done.accept(reply);
    };
  }

  private Consumer<Broker.Reading> read(Consumer<Broker.Reading> done) {
    return reading -> {
      long bytes = reading.batches().stream().mapToLong(Batch::getSerializedSize).sum();
      process.chargeTraffic(Purpose.FETCHES, Costs.READ.of(bytes));
      done.accept(reading);
    };
  }
}
