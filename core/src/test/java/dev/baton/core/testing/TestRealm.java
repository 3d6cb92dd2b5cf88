package dev.baton.core.testing;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Network;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nodes on one clock, with a network whose faults a test chooses. Node 1 is everyone's seed. */
public final class TestRealm {
  /** The delay of each copy of an envelope. With none it is lost. */
  public interface Weather {
    Weather FAIR = (_, _) -> List.of(1);

    List<Integer> delaysMs(int from, int to);
  }

  public final ManualScheduler scheduler = new ManualScheduler();
  private final Map<String, TestNode> byAddress = new HashMap<>();
  private Weather weather = Weather.FAIR;
  private DataThreads threads = DataThreads.NONE;
  private long lastIncarnation;

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** For the nodes that start from now on. */
  public void setThreads(DataThreads threads) {
    this.threads = threads;
  }

  public TestNode start(int id) {
    return start(Samples.node(id, "zone" + id));
  }

  /** Starts a node, in place of any earlier run at its address. */
  public TestNode start(NodeInfo.Builder info) {
    Member self =
        Samples.member(info.getId()).toBuilder().setIncarnation(++lastIncarnation).build();
    Network network = (address, envelope) -> send(info.getPeerAddress(), address, envelope.copy());
    var node = new TestNode(self, info.build(), List.of("node1"), network, scheduler, threads);
    byAddress.put(info.getPeerAddress(), node);
    node.host.peers().start();
    return node;
  }

  public void stop(int id) {
    byAddress.remove("node" + id);
  }

  /** Runs for long enough that every link shows whether it is up or down. */
  public void settle() {
    scheduler.runFor(1_000);
  }

  private void send(String fromAddress, String toAddress, EncodedEnvelope envelope) {
    TestNode from = byAddress.get(fromAddress);
    TestNode to = byAddress.get(toAddress);
    if (from != null && to != null && from.host.self().equals(envelope.header().getFrom())) {
      for (int delayMs : weather.delaysMs(from.host.node(), to.host.node())) {
        scheduler.after(delayMs, () -> to.host.peers().receive(envelope));
      }
    }
  }
}
