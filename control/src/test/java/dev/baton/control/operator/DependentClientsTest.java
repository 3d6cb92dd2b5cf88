package dev.baton.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DependentClientsTest {
  private static final List<Integer> UP = List.of(1, 2);

  @Test
  void passesOnlyWhenEveryNodeHasAnsweredAndNobodyIsLeft() {
    assertThat(verdict(0, node(1, 0), node(2, 0)).getStatus()).isEqualTo(Status.OK);
    assertThat(verdict(0, node(1, 0)).getReason()).contains("[2] have not reported");
    assertThat(verdict(1, node(1, 0), node(2, 0)).getStatus()).isEqualTo(Status.NOT_YET);
  }

  @Test
  void namesAFewClientsEvenBeforeAHeartbeatHasCountedThem() {
    Reply reply = verdict(0, node(1, 1), node(2, 6));

    assertThat(reply.getStatus()).isEqualTo(Status.NOT_YET);
    assertThat(reply.getReason())
        .startsWith("7 client connections depend on old: at node 1, client-0; at node 2, client-0;")
        .endsWith("client-3; and 2 more");
  }

  @Test
  void countsClientsThatAreAlike() {
    var alike = NodeStats.newBuilder().setNode(1).setDependentClients(9);
    alike.addAllDependentExamples(List.of("a", "a", "b", "a"));

    assertThat(verdict(0, alike.build(), node(2, 0)).getReason())
        .endsWith(": 3 at node 1, a; at node 1, b; and 5 more");
  }

  private static Reply verdict(int lately, NodeStats... answers) {
    return DependentClients.verdict("old", UP, List.of(answers), lately);
  }

  private static NodeStats node(int id, int dependents) {
    return NodeStats.newBuilder()
        .setNode(id)
        .setDependentClients(dependents)
        .addAllDependentExamples(
            IntStream.range(0, dependents).mapToObj(i -> "client-" + i).toList())
        .build();
  }
}
