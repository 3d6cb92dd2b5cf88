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
import dev.baton.core.proto.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.function.Consumer;

/** One node's {@link Audit}. */
public final class NodeAudit implements Audit {
  private static final long RETRY_MS = 5_000;

  /** Any more that wait for the catalog are only in the node's log. */
  private static final int MAX_UNSAVED = 100;

  private final Host host;
  private final Calls calls;
  private final CatalogCopy catalog;

  /** Actions that were carried out, and that the catalog has yet to take. Oldest first. */
  private final Queue<Request> unsaved = new ArrayDeque<>();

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
    Request write = Requests.write(entry);
    // This does not wait for the node's own copy, which stops following once its cluster retires.
    calls.call(
        PartitionId.CATALOG,
        write,
        reply -> {
          if (!Replies.isOk(reply) && action.getOutcome() == OperatorAction.Outcome.DONE) {
            saveLater(write);
          }
          done.accept(reply);
        });
  }

  private void saveLater(Request write) {
    if (unsaved.isEmpty()) {
      host.scheduler().after(RETRY_MS, this::saveOldest);
    }
    if (unsaved.size() < MAX_UNSAVED) {
      unsaved.add(write);
    }
  }

  /** The trail knows an action by its id, so a copy that did arrive is not listed twice. */
  private void saveOldest() {
    calls.call(
        PartitionId.CATALOG,
        unsaved.element(),
        reply -> {
          if (!Replies.isOk(reply)) {
            host.scheduler().after(RETRY_MS, this::saveOldest);
            return;
          }
          unsaved.remove();
          if (!unsaved.isEmpty()) {
            saveOldest();
          }
        });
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
