package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.roster.Listing;
import dev.baton.kafka.roster.RejoinCheck;
import io.netty.channel.EventLoop;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;

/** Answers any node's questions about this node's clients. */
record ClientInquiries(
    Broker broker,
    EventLoop protocolLoop,
    ClientServices.Shared shared,
    Map<EventLoop, ClientServices> services)
    implements Broker.ClientPort {
  @Override
  public void answer(ClientInquiry inquiry, Consumer<ClientFinding> done) {
    switch (inquiry.getKindCase()) {
      case LISTING ->
          list(
              new Listing(shared.roster(), inquiry.getListing()),
              services.entrySet().iterator(),
              done);
      case KIND_NOT_SET -> done.accept(ClientFinding.getDefaultInstance());
    }
  }

  private void list(
      Listing listing,
      Iterator<Map.Entry<EventLoop, ClientServices>> loops,
      Consumer<ClientFinding> done) {
    if (loops.hasNext()) {
      var loop = loops.next();
      ClientServices own = loop.getValue();
      TaskQueue.offer(
          loop.getKey(),
          () ->
              listing.addConnections(
                  own.clients(), own.scheduler(), () -> list(listing, loops, done)));
    } else {
      var check = new RejoinCheck(broker, shared.groups());
      TaskQueue.offer(protocolLoop, () -> listing.finish(check, broker.scheduler(), done));
    }
  }
}
