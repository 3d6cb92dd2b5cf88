package dev.baton.core.leg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.codec.EntryPool;
import dev.baton.core.model.Ballot;
import dev.baton.core.proto.Entry;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LogTest {
  private static final long SMALLEST_BUFFER = 256;

  private final EntryPool pool = new EntryPool(1 << 20);
  private final Log log = new Log(pool, 0, Ballot.NONE);

  @Property
  void agreesWithAPlainListWhateverIsDoneToIt(@ForAll Random random) {
    var shared = new EntryPool(1 << 20);
    var subject = new Log(shared, 0, Ballot.NONE);
    var all = new ArrayList<Entry>();
    int base = 0;
    for (int step = 1; step <= 60; step++) {
      int index = random.nextInt(base, all.size() + 1);
      Entry entry = Samples.entry(1 + step / 4, "x".repeat(random.nextInt(50)));
      switch (random.nextInt(10)) {
        case 0 -> {
          subject.truncateAfter(index);
          all.subList(index, all.size()).clear();
        }
        case 1 -> {
          subject.forgetThrough(index);
          base = index;
        }
        case 2 -> {
          all.add(entry);
          base = all.size();
          subject.restartAfter(base, Ballot.of(entry));
        }
        default -> {
          subject.append(shared.encode(entry), entry.getLeg(), entry.getTerm());
          all.add(entry);
        }
      }
      List<Entry> kept = all.subList(base, all.size());
      assertThat(subject.baseIndex()).isEqualTo(base);
      assertThat(subject.parse(base, subject.lastIndex())).isEqualTo(kept);
      assertThat(subject.ballot(base))
          .isEqualTo(base == 0 ? Ballot.NONE : Ballot.of(all.get(base - 1)));
      for (int at = base + 1; at <= all.size(); at++) {
        assertThat(subject.ballot(at)).isEqualTo(Ballot.of(all.get(at - 1)));
      }
      assertThat(subject.bytes(base, all.size()))
          .isEqualTo(kept.stream().mapToLong(Entry::getSerializedSize).sum());
      assertThat(shared.bytesInUse()).isEqualTo(kept.size() * SMALLEST_BUFFER);
    }
  }

  @Test
  void aRunEndsWithTheEntryThatReachesTheSize() {
    Stream.of("a", "b", "c").forEach(payload -> append(payload));
    long size = log.bytes(0, 1);

    assertThat(log.endOfRun(0, 3, 1)).isEqualTo(1);
    assertThat(log.endOfRun(0, 3, size)).isEqualTo(1);
    assertThat(log.endOfRun(0, 3, size + 1)).isEqualTo(2);
  }

  @Test
  void forgettingNeverGoesBack() {
    Stream.of("a", "b", "c").forEach(payload -> append(payload));
    log.forgetThrough(2);
    log.forgetThrough(1);

    assertThat(log.baseIndex()).isEqualTo(2);
    assertThat(pool.bytesInUse()).isEqualTo(SMALLEST_BUFFER);
  }

  @Test
  void anEntryThatHasBeenForgottenCannotBeRead() {
    append("a");
    var kept = log.entry(1);

    log.forgetThrough(1);

    assertThatIllegalStateException().isThrownBy(kept::parse);
  }

  private void append(String payload) {
    Entry entry = Samples.entry(1, payload);
    log.append(pool.encode(entry), entry.getLeg(), entry.getTerm());
  }
}
