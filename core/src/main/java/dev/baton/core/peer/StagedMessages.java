package dev.baton.core.peer;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.stripe.Staged;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.IntArrayQueue;

/** What one stripe has sent while the loop is forked. The outboxes get it at the join. */
final class StagedMessages {
  private final Staged messages = new Staged();
  private final IntArrayQueue nodes = new IntArrayQueue();

  void add(int node, ReplicaMessage message) {
    message.writeTo(messages.writer());
    end(node);
  }

  void add(int node, PeerMessage message) {
    messages.writer().fieldsOf(message);
    end(node);
  }

  int bytes() {
    return messages.writer().size();
  }

  /** Gives each message, as an action that writes its fields, with its node. */
  void drain(ObjIntConsumer<Consumer<ProtoWriter>> sender) {
    messages.drain(message -> sender.accept(message, nodes.removeInt()));
  }

  private void end(int node) {
    messages.endItem();
    nodes.addInt(node);
  }
}
