package dev.baton.control.controller;

import dev.baton.core.call.Calls;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.Floors;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** The last steps of deleting a topic: it leaves the catalog, and then control drops its floors. */
final class Purger {
  private final Host host;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Runnable lookAgain;

  /** Topics for which either step awaits its answer. */
  private final Set<Integer> underWay = new HashSet<>();

  Purger(Host host, CatalogCopy catalog, Calls calls, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.lookAgain = lookAgain;
  }

  void advance(Floors floors) {
    for (Topic topic : catalog.content().topics().all()) {
      int number = topic.getNumber();
      if (topic.getDeleting() && isAllSealed(topic) && underWay.add(number)) {
        catalog.change(CatalogChange.newBuilder().setPurgeTopic(number), _ -> answered(number));
      }
    }
    for (int number : floors.topics()) {
      if (catalog.content().topics().isPurged(number) && underWay.add(number)) {
        var bar = ControlChange.newBuilder().setBarTopic(number);
        calls.call(
            PartitionId.control(host.cluster()),
            Requests.write(Entry.newBuilder().setControlChange(bar)),
            _ -> answered(number));
      }
    }
  }

  private void answered(int topic) {
    underWay.remove(topic);
    lookAgain.run();
  }

  private boolean isAllSealed(Topic topic) {
    return IntStream.range(0, topic.getFirstLegsCount())
        .mapToObj(index -> host.routes().get(new PartitionId(topic.getNumber(), index)))
        .allMatch((Route route) -> route != null && route.getDeleted());
  }
}
