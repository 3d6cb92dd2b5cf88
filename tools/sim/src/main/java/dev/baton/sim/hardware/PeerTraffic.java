package dev.baton.sim.hardware;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Wires;

/**
 * Says what an envelope's contents are for, and what they cost at full scale. The envelope itself
 * is not scaled, as a real link sends about as many.
 */
final class PeerTraffic {
  /** Takes the parts of an envelope. */
  interface Parts {
    /** {@code stored} says whether the receiver writes these bytes to its disk. */
    void add(Purpose purpose, long bytes, double micros, boolean stored);
  }

  private final Scale scale;
  private final Broker routes;
  private final int receiver;
  private final boolean sending;
  private final Parts parts;

  /** The broker is that of the end which does the work. */
  PeerTraffic(Scale scale, Broker routes, int receiver, Parts parts) {
    this.scale = scale;
    this.routes = routes;
    this.receiver = receiver;
    this.parts = parts;
    sending = routes.self().getId() != receiver;
  }

  void add(Envelope envelope) {
    long headerBytes = envelope.getSerializedSize();
    for (PeerMessage message : envelope.getMessagesList()) {
      headerBytes -= message.getSerializedSize();
      add(message, envelope.getFrom().getNode());
    }
    for (Piece piece : envelope.getPiecesList()) {
      headerBytes -= piece.getBytes().size();
      add(piece);
    }
    parts.add(Purpose.CONTROL, headerBytes, Costs.ENVELOPE, false);
  }

  private void add(Piece piece) {
    int bytes = piece.getBytes().size();
    PeerMessage whole = Wires.wholeMessage(piece);
    if (whole != null && whole.hasAppend()) {
      add(Purpose.COPIES, scale.partitions(), bytes, Costs.SNAPSHOT / 2, false);
    } else {
      add(Purpose.COPIES, scale.traffic(), bytes, Costs.HISTORY.of(bytes), false);
    }
  }

  private void add(PeerMessage message, int sender) {
    PartitionId partition = PartitionId.unpack(message.getPartition());
    int bytes = message.getSerializedSize();
    boolean isThinned = partition.isData() || partition.topic() == PartitionId.GROUPS_TOPIC;
    int partitions = isThinned ? scale.partitions() : 1;
    int traffic = partition.isData() ? scale.traffic() : partitions;
    switch (message.getKindCase()) {
      case APPEND ->
          add(message.getAppend(), bytes, feeding(partition, receiver), partitions, traffic);
      case ACK -> add(feeding(partition, sender), traffic, bytes, 0, false);
      case CALL -> {
        boolean isWrite = message.getCall().getRequest().hasWrite();
        Purpose purpose = isWrite && partition.isData() ? Purpose.LIVE : Purpose.CONTROL;
        double micros = (sending ? Costs.ENTRY_SENT : Costs.CALL).of(bytes);
        add(purpose, isWrite ? traffic : partitions, bytes, micros, isWrite);
      }
      case ANSWER ->
          add(partition.isData() ? Purpose.LIVE : Purpose.CONTROL, traffic, bytes, 0, false);
      case ROUTE ->
          add(Purpose.CONTROL, scale.partitions(), bytes, sending ? 0 : Costs.ROUTE, false);
      case VOTE_REQUEST, VOTE_REPLY -> add(Purpose.CONTROL, partitions, bytes, Costs.VOTE, false);
      default -> add(Purpose.CONTROL, partitions, bytes, 0, false);
    }
  }

  private void add(Append append, int bytes, Purpose purpose, int partitions, int traffic) {
    int otherBytes = bytes;
    for (Entry entry : append.getEntriesList()) {
      int size = entry.getSerializedSize();
      otherBytes -= size;
      if (entry.hasRecords() || entry.hasCommit() || entry.hasRefuse()) {
        double micros = (sending ? Costs.ENTRY_SENT : Costs.ENTRY_RECEIVED).of(size);
        add(purpose, traffic, size, micros, true);
      } else {
        add(Purpose.CONTROL, partitions, size, Costs.CONTROL_ENTRY / 2, false);
      }
    }
    add(purpose, traffic, otherBytes, 0, false);
  }

  private void add(Purpose purpose, int times, long bytes, double micros, boolean stored) {
    parts.add(purpose, times * bytes, times * micros, stored);
  }

  /** The purpose of a leader's exchange with that node. */
  private Purpose feeding(PartitionId partition, int node) {
    Route route = partition.isData() ? routes.route(partition) : null;
    if (route == null) {
      return Purpose.CONTROL;
    } else if (Routes.member(route.getLeg(), node) != null) {
      return node == routes.self().getId() ? Purpose.FOLLOWING : Purpose.LIVE;
    }
    return route.getPlanned().getNodesList().contains(node) || !Routes.names(route, node)
        ? Purpose.SHADOWS
        : Purpose.FORMER_MEMBERS;
  }
}
