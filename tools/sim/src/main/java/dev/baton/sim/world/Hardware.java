package dev.baton.sim.world;

import dev.baton.core.api.Broker;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Envelope;
import dev.baton.storage.host.StorageHost;
import java.util.List;
import java.util.concurrent.Executor;

/** Cores, disks and networks that work must wait for. A realm without them takes random delays. */
public interface Hardware {
  /** An event loop's thread. It runs tasks in order, as it has time for them. */
  interface EventThread extends Executor {
    /** Runs the task once the present turn's sockets and tasks are done. */
    void afterTurn(Runnable task);

    long cpuMicros();

    /** The time in which it has had work, whether or not it had a core. */
    long occupiedMicros();
  }

  /** What one process runs on. */
  interface Share {
    EventThread protocolLoop();

    List<? extends EventThread> clientLoops();

    /** The same host, on threads that wait for this process's disk. */
    StorageHost storage(StorageHost untimed);

    /** The same broker, where the port's calls take time. */
    Broker metered(Broker broker);

    void send(Machine to, Envelope envelope, Runnable arrival);

    /** Runs the action once the protocol loop has read all that has come from the peer. */
    void afterReading(int peer, Runnable action);

    /** Carries a request for history, or its answer, on a connection of its own. */
    void transfer(Machine to, int bytes, Runnable arrival);

    /** The process has ended. */
    void release();
  }

  Scale scale();

  Share startProcess(Machine machine);
}
