package dev.baton.sim.hardware;

import dev.baton.sim.world.TcpConnection;
import dev.baton.sim.world.Timeline;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;

/** A client's connection as the network and the node's CPU feel it. Each send is one request. */
final class ClientPath implements TcpConnection.Path {
  private static final Amounts UNKNOWN = Amounts.of(Purpose.CONNECTIONS, 1);

  private final TcpStream.Way way;
  private final TcpStream there;
  private final TcpStream back;
  private final NodeProcess node;

  /** Packets count towards what the node last read, as only it knows what they hold. */
  private Purpose purpose = Purpose.CONNECTIONS;

  private Amounts purposes = UNKNOWN;

  ClientPath(Timeline timeline, TcpStream.Way way, TcpStream.Way wayBack, NodeProcess node) {
    this.way = way;
    this.node = node;
    there = new TcpStream(timeline, way, node.scale().traffic());
    back = new TcpStream(timeline, wayBack, node.scale().traffic());
  }

  @Override
  public void toNode(int bytes, Runnable arrival) {
    there.send(bytes, purposes, arrival);
  }

  @Override
  public void toClient(int bytes, Runnable arrival) {
    node.chargeTraffic(purpose, Costs.ANSWER.of(bytes));
    back.send(bytes, purposes, arrival);
  }

  @Override
  public void stall(long forMs) {
    there.stall(forMs * 1_000);
  }

  @Override
  public void onRead(ByteBuffer request) {
    ApiKeys api = ApiKeys.forId(request.getShort(request.position() + Integer.BYTES));
    Purpose next =
        switch (api) {
          case PRODUCE, OFFSET_COMMIT -> Purpose.LIVE;
          case FETCH -> Purpose.FETCHES;
          default -> Purpose.CONNECTIONS;
        };
    if (next != purpose) {
      purpose = next;
      purposes = Amounts.of(next, 1);
    }
    double extra =
        api == ApiKeys.API_VERSIONS
            ? Costs.CONNECTION
            : purpose == Purpose.CONNECTIONS ? Costs.LOOK_UP : 0;
    node.chargeTraffic(purpose, Costs.REQUEST.of(request.remaining()) + extra);
  }

  @Override
  public int queueDelayMicros() {
    return (int) way.queueMicros();
  }

  @Override
  public long unsentBytes() {
    return back.bytesBeyondBuffer();
  }
}
