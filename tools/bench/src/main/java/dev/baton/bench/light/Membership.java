package dev.baton.bench.light;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** How a member comes by its partitions, and who it says it is when it commits. */
interface Membership {
  void join();

  /** Whether it has an assignment, and knows of no other to come. */
  boolean isStable();

  String memberId();

  /** The generation or the member epoch; -1 outside any group. */
  int generation();

  /** A commit was refused for a reason that may concern the membership. */
  default void refused(Errors error) {}

  /** Tries once to tell the coordinator. */
  void leave(Runnable done);

  /** Plain {@code assign}: each member takes its turn of the partitions. */
  record Assigned(LightMember member, int number, int members) implements Membership {
    @Override
    public void join() {
      member.gain(deal(List.copyOf(member.client.routes.all()), number, members));
    }

    @Override
    public boolean isStable() {
      return true;
    }

    @Override
    public String memberId() {
      return "";
    }

    @Override
    public int generation() {
      return -1;
    }

    @Override
    public void leave(Runnable done) {
      done.run();
    }
  }

  static <T> List<T> deal(List<T> cards, int hand, int hands) {
    return IntStream.iterate(hand, n -> n < cards.size(), n -> n + hands)
        .mapToObj(cards::get)
        .toList();
  }
}
