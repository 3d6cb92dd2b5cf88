package dev.baton.control.operator;

import dev.baton.core.api.Audit;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** One node's {@link Audit}. */
public final class NodeAudit implements Audit {
  private final Host host;
  private final Calls calls;
  private final CatalogCopy catalog;

  public NodeAudit(Host host, Calls calls, CatalogCopy catalog) {
    this.host = host;
    this.calls = calls;
    this.catalog = catalog;
  }

  @Override
  public void save(OperatorAction action, Consumer<Reply> done) {
    var stamped = action.toBuilder().setNode(host.node()).setTimeMs(host.scheduler().wallClockMs());
    var entry = Entry.newBuilder().setCatalogChange(CatalogChange.newBuilder().setAction(stamped));
    entry.setFeatureLevel(action.getByClient() ? FeatureLevel.FENCES : 0);
    // This does not wait for the node's own copy, which stops following once its cluster retires.
    calls.call(PartitionId.CATALOG, Requests.write(entry), done);
  }

  public void saveForClient(OperatorAction action, Consumer<Reply> done) {
    save(action.toBuilder().setByClient(true).build(), done);
  }

  @Override
  public boolean hasCatalog() {
    return !catalog.content().clusters().isEmpty();
  }

  @Override
  public void list(Consumer<Trail> done) {
    catalog.confirm(confirmed -> done.accept(new Trail(Replies.isOk(confirmed), known())));
  }

  private List<Action> known() {
    return catalog.content().audit().actions().stream().map(NodeAudit::describe).toList();
  }

  private static Action describe(OperatorAction action) {
    return new Action(
        action.getTimeMs(),
        action.getOperator(),
        action.getHost(),
        action.getNode(),
        action.getRequest(),
        action.getBody(),
        action.getOutcome().name().toLowerCase(Locale.ROOT),
        action.getReason(),
        action.getAttempts(),
        action.getFirstTimeMs());
  }
}
