package dev.baton.core.leg;

import static org.assertj.core.api.Assertions.assertThat;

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
  private final Log.Usage usage = new Log.Usage();
  private final Log log = new Log(usage, 0, Ballot.NONE);

  @Property
  void agreesWithAPlainListWhateverIsDoneToIt(@ForAll Random random) {
    var shared = new Log.Usage();
    var subject = new Log(shared, 0, Ballot.NONE);
    var all = new ArrayList<Entry>();
    int base = 0;
    for (int step = 1; step <= 60; step++) {
      int index = random.nextInt(base, all.size() + 1);
      Entry entry = Samples.entry(step, "x".repeat(random.nextInt(50)));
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
          subject.append(entry);
          all.add(entry);
        }
      }
      List<Entry> kept = all.subList(base, all.size());
      assertThat(subject.baseIndex()).isEqualTo(base);
      assertThat(subject.slice(base, subject.lastIndex(), Long.MAX_VALUE)).isEqualTo(kept);
      assertThat(subject.ballot(base))
          .isEqualTo(base == 0 ? Ballot.NONE : Ballot.of(all.get(base - 1)));
      assertThat(subject.bytes(base, all.size()))
          .isEqualTo(kept.stream().mapToLong(Entry::getSerializedSize).sum())
          .isEqualTo(shared.bytes);
    }
  }

  @Test
  void aSliceEndsWithTheEntryThatReachesTheSize() {
    Stream.of("a", "b", "c").forEach(payload -> log.append(Samples.entry(1, payload)));
    long size = log.bytes(0, 1);

    assertThat(log.slice(0, 3, 1)).containsExactly(Samples.entry(1, "a"));
    assertThat(log.slice(0, 3, size)).hasSize(1);
    assertThat(log.slice(0, 3, size + 1)).hasSize(2);
  }

  @Test
  void forgettingNeverGoesBack() {
    Stream.of("a", "b", "c").forEach(payload -> log.append(Samples.entry(1, payload)));
    log.forgetThrough(2);
    log.forgetThrough(1);

    assertThat(log.baseIndex()).isEqualTo(2);
    assertThat(usage.bytes).isEqualTo(log.entry(3).getSerializedSize());
  }
}
