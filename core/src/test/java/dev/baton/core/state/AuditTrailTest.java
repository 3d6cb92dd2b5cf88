package dev.baton.core.state;

import static dev.baton.core.proto.OperatorAction.Outcome.DONE;
import static dev.baton.core.proto.OperatorAction.Outcome.POSTPONED;
import static dev.baton.core.proto.OperatorAction.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.OperatorAction.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
  private final AuditTrail trail = new AuditTrail(List.of());
  private long nowMs;

  @Test
  void aRequestStaysWhetherOrNotItsOutcomeComes() {
    act("alice", "pause", UNKNOWN);
    OperatorAction request = act("bob", "resume", DONE);
    trail.add(request);

    assertThat(lines()).containsExactly("alice pause UNKNOWN x1", "bob resume DONE x1");
  }

  @Test
  void operatorsWhoWaitSideBySideTakeALineEach() {
    act("alice", "start", DONE);
    for (int i = 0; i < 2 * AuditTrail.MAX_ACTIONS; i++) {
      act("alice", "retire", POSTPONED);
      act("bob", "retire", POSTPONED);
    }
    act("alice", "retire", DONE);

    assertThat(lines())
        .containsExactly(
            "alice start DONE x1", "bob retire POSTPONED x2000", "alice retire DONE x2001");
    assertThat(trail.actions().getLast().getFirstTimeMs()).isEqualTo(2);
  }

  @Test
  void aRepeatAfterAnotherChangeIsAChangeOfItsOwn() {
    act("alice", "pause", DONE);
    act("alice", "resume", DONE);
    act("alice", "pause", DONE);

    assertThat(lines()).hasSize(3);
  }

  @Test
  void theOldestMakeRoom() {
    for (int i = 0; i <= AuditTrail.MAX_ACTIONS; i++) {
      act("alice", "drain-" + i, DONE);
    }

    assertThat(lines()).hasSize(AuditTrail.MAX_ACTIONS).startsWith("alice drain-1 DONE x1");
  }

  @Test
  void clientsDoNotPushOutOperators() {
    act("alice", "start", DONE);
    for (int i = 1; i <= 2 * AuditTrail.MAX_ACTIONS; i++) {
      var action = OperatorAction.newBuilder().setId(-i).setByClient(true);
      trail.add(action.setOperator("ci").setRequest("delete-" + i).build());
    }

    assertThat(lines())
        .hasSize(AuditTrail.MAX_ACTIONS)
        .startsWith("alice start DONE x1", "ci delete-1002 UNKNOWN x1")
        .endsWith("ci delete-2000 UNKNOWN x1");
  }

  private OperatorAction act(String operator, String request, Outcome outcome) {
    nowMs++;
    var action = OperatorAction.newBuilder().setId(nowMs).setTimeMs(nowMs);
    OperatorAction asked = action.setOperator(operator).setRequest(request).build();
    trail.add(asked);
    trail.add(action.setOutcome(outcome).build());
    return asked;
  }

  private List<String> lines() {
    return trail.actions().stream()
        .map(
            it ->
                "%s %s %s x%d"
                    .formatted(
                        it.getOperator(), it.getRequest(), it.getOutcome(), it.getAttempts()))
        .toList();
  }
}
