package dev.baton.server;

/** Runs one node in this process. */
public final class BatonServer {
  private BatonServer() {}

  /** Blocks until the node ends. */
  public static void run(NodeConfig config) throws StartupException {
    throw new StartupException("node " + config.nodeId() + " is not wired yet");
  }
}
