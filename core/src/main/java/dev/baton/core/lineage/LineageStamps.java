package dev.baton.core.lineage;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Network;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Lineage;
import java.util.HashMap;
import java.util.Map;

/**
 * The way out of a node. It adds the node's lineage to envelopes until their receiver has confirmed
 * one, so no message arrives ahead of it. A node of another past gets that and nothing else.
 */
public final class LineageStamps implements Network {
  /** What the node at one address has been told. */
  static final class Receiver {
    private long incarnation;
    private long edition;
    private long firstSequence;
    private boolean confirmed;
    boolean barred;

    void onEnvelopeFrom(Envelope header, long ownIncarnation) {
      confirmed |=
          header.getFrom().getIncarnation() == incarnation
              && header.getToIncarnation() == ownIncarnation
              && header.getConfirmsSequence() >= firstSequence;
    }
  }

  private final NodeDirectory directory;
  private final Network network;
  private final Map<String, Receiver> receivers = new HashMap<>();
  private ByteString encoded = ByteString.EMPTY;
  private long edition;
  private boolean allBarred;

  public LineageStamps(NodeDirectory directory, Network network) {
    this.directory = directory;
    this.network = network;
  }

  @Override
  public void send(String address, EncodedEnvelope envelope) {
    Receiver receiver = at(address);
    if (receiver.barred || allBarred) {
      greet(address);
      return;
    }
    Envelope header = envelope.header();
    if (receiver.edition != edition || receiver.incarnation != header.getToIncarnation()) {
      receiver.edition = edition;
      receiver.incarnation = header.getToIncarnation();
      receiver.firstSequence = header.getSequence();
      receiver.confirmed = false;
    }
    network.send(
        address,
        receiver.confirmed && !header.hasHello()
            ? envelope
            : new EncodedEnvelope(
                header.toBuilder().setLineage(encoded).build(),
                envelope.bytes(),
                envelope.offset(),
                envelope.length()));
  }

  void set(Lineage lineage) {
    encoded = lineage.toByteString();
    allBarred = lineage.hasSupersededBy();
    edition++;
  }

  Receiver at(String address) {
    return receivers.computeIfAbsent(address, _ -> new Receiver());
  }

  /** A greeting is meant for no incarnation, so no link comes up by it. */
  void greet(String address) {
    network.send(
        address,
        EncodedEnvelope.empty(
            Envelope.newBuilder()
                .setFrom(directory.self())
                .setNodeState(directory.nodeState())
                .setHello(directory.selfInfo())
                .setLineage(encoded)
                .build()));
  }
}
