package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.OperatorAction.Outcome;
import dev.baton.core.proto.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The latest actions of operators, oldest first. */
public final class AuditTrail {
  /** Every node keeps the catalog in memory, and this many take about a megabyte at worst. */
  static final int MAX_ACTIONS = 1_000;

  private final List<OperatorAction> actions;

  AuditTrail(List<OperatorAction> actions) {
    this.actions = new ArrayList<>(actions);
  }

  public List<OperatorAction> actions() {
    return Collections.unmodifiableList(actions);
  }

  Reply add(OperatorAction action) {
    int index = indexOf(action.getId());
    if (index < 0) {
      index = actions.size();
      actions.add(action.toBuilder().setFirstTimeMs(action.getTimeMs()).setAttempts(1).build());
    }
    if (action.getOutcome() != Outcome.UNKNOWN) {
      var concluded =
          actions.get(index).toBuilder()
              .setOutcome(action.getOutcome())
              .setReason(action.getReason());
      actions.set(index, concluded.build());
      absorbEarlierAttempt(index);
    }
    if (actions.size() > MAX_ACTIONS) {
      actions.remove(indexToDrop());
    }
    return Replies.OK;
  }

  /** Clients that delete topics all day must not push out what operators have done. */
  private int indexToDrop() {
    int[] byClients =
        IntStream.range(0, actions.size()).filter(i -> actions.get(i).getByClient()).toArray();
    return byClients.length > MAX_ACTIONS / 2 ? byClients[0] : 0;
  }

  private int indexOf(long id) {
    int index = actions.size() - 1;
    while (index >= 0 && actions.get(index).getId() != id) {
      index--;
    }
    return index;
  }

  /**
   * A command that waits asks several times a second, which would soon push all else out. So an
   * attempt absorbs the one before it, unless something has been done in between.
   */
  private void absorbEarlierAttempt(int index) {
    OperatorAction latest = actions.get(index);
    for (int before = index - 1; before >= 0; before--) {
      OperatorAction earlier = actions.get(before);
      if (isRepeatedBy(earlier, latest)) {
        var merged =
            latest.toBuilder()
                .setFirstTimeMs(earlier.getFirstTimeMs())
                .setAttempts(earlier.getAttempts() + latest.getAttempts());
        actions.set(index, merged.build());
        actions.remove(before);
        return;
      }
      if (earlier.getOutcome() == Outcome.DONE) {
        return;
      }
    }
  }

  private static boolean isRepeatedBy(OperatorAction earlier, OperatorAction latest) {
    // Some requests, such as init, are about the node that takes them.
    boolean sameResult =
        earlier.getOutcome() == latest.getOutcome() && earlier.getNode() == latest.getNode();
    return (sameResult || earlier.getOutcome() == Outcome.POSTPONED)
        && earlier.getOperator().equals(latest.getOperator())
        && earlier.getHost().equals(latest.getHost())
        && earlier.getRequest().equals(latest.getRequest())
        && earlier.getBody().equals(latest.getBody());
  }
}
