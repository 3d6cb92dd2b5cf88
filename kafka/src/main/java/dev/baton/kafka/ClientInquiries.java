package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.groups.RejoinCheck;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.roster.Listing;
import dev.baton.kafka.stranding.ArrivalWatch;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Answers any node's questions about this node's clients. */
record ClientInquiries(
    Broker broker,
    Executor protocolLoop,
    ClientServices.Shared shared,
    ArrivalWatch arrivals,
    Map<Executor, ClientServices> services)
    implements Broker.ClientPort {
  @Override
  public void answer(ClientInquiry inquiry, Consumer<ClientFinding> done) {
    long nowMs = broker.scheduler().nowMs();
    switch (inquiry.getKindCase()) {
      case LISTING -> {
        ClientInquiry.Listing asked = inquiry.getListing();
        var listing =
            new Listing(shared.roster(), asked, shared.sent().risks(asked.getOnlyAtRisk(), nowMs));
        list(listing, services.entrySet().iterator(), done);
      }
      case SIGHTINGS -> {
        var found = ClientFinding.newBuilder();
        for (long key : inquiry.getSightings().getClientsList()) {
          found.addQuietMs(nowMs - shared.roster().heardAtMs(key));
        }
        done.accept(found.build());
      }
      case DETOURS -> {
        arrivals.hear(inquiry.getDetours().getDetoursList());
        done.accept(ClientFinding.getDefaultInstance());
      }
      case CONNECTED -> {
        shared.lists().keep(inquiry.getConnected(), nowMs);
        done.accept(ClientFinding.getDefaultInstance());
      }
      case CONNECTED_TO -> done.accept(shared.lists().keptFor(inquiry.getConnectedTo()));
      case KIND_NOT_SET -> done.accept(ClientFinding.getDefaultInstance());
    }
  }

  private void list(
      Listing listing,
      Iterator<Map.Entry<Executor, ClientServices>> loops,
      Consumer<ClientFinding> done) {
    if (loops.hasNext()) {
      var loop = loops.next();
      ClientServices own = loop.getValue();
      TaskQueue.offer(
          loop.getKey(),
          () ->
              listing.addConnections(
                  own.clients(),
                  own::isListenerMissingElsewhere,
                  own.scheduler(),
                  () -> list(listing, loops, done)));
    } else {
      var check = new RejoinCheck(broker, shared.groups());
      TaskQueue.offer(protocolLoop, () -> listing.finish(check, broker.scheduler(), done));
    }
  }
}
