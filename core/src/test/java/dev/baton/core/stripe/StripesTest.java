package dev.baton.core.stripe;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.testing.AlwaysForking;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.core.testing.MemoryJournal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripesTest {
  private final ManualScheduler loop = new ManualScheduler();
  private final Stripes stripes = new Stripes(new AlwaysForking(), loop);
  private final Stripe stripe = requireNonNull(stripes.of(new PartitionId(16, 0)));
  private final MemoryJournal disk = new MemoryJournal(loop, new ArrayList<>());
  private final Journal journal = stripes.wrap(disk);
  private final List<String> events = new ArrayList<>();

  @Test
  void aStepThatDeclinesHoldsUpOnlyItsOwnPartitionAndFollowsWhatTheForkLeftToTheLoop() {
    stripe.add(1, _ -> events.add("first"), 0);
    stripe.add(1, _ -> !stripes.isForked() && events.add("declined"), 0);
    stripe.add(1, _ -> events.add("behind it"), 0);
    stripe.add(2, _ -> events.add("another partition"), 0);
    stripe.soon(() -> stripes.onLoop(() -> events.add("left to the loop")));
    loop.runFor(0);

    assertThat(events)
        .containsExactly("first", "another partition", "left to the loop", "declined", "behind it");
  }

  @Test
  void theJournalHasAForksRecordsBeforeAnyThatItsActionsAppend() {
    stripe.soon(
        () -> {
          stripes.onLoop(() -> journal.append(record(3)));
          journal.append(record(1));
          journal.append(record(2));
          assertThat(disk.records()).isEmpty();
        });
    loop.runFor(0);

    assertThat(disk.records()).containsExactly(record(1), record(2), record(3));
  }

  @Test
  void forkedCodeSetsAndCancelsTimers() {
    Scheduler scheduler = stripes.scheduler();
    Scheduler.Timer earlier = scheduler.after(5, () -> events.add("set before the fork"));
    stripe.soon(
        () -> {
          earlier.cancel();
          scheduler.after(5, () -> events.add("cancelled at once")).cancel();
          scheduler.after(5, () -> events.add("kept"));
        });
    loop.runFor(5);

    assertThat(events).containsExactly("kept");
  }

  @Test
  void stripesCannotTogetherOverdrawWhatEachFindsRoomIn() {
    var used = new StripedCount(stripes);
    IntStream.range(0, 200)
        .mapToObj(index -> requireNonNull(stripes.of(new PartitionId(16, index))))
        .forEach(each -> each.soon(() -> used.add(used.get() < 50 ? 1 : 0)));
    loop.runFor(0);

    assertThat(used.get()).isEqualTo(50);
  }

  @Test
  void forkedCodeThatWaitsOnTheSharedJournalStopsTheNode() {
    stripe.soon(() -> journal.whenDurable(() -> {}));

    assertThatThrownBy(() -> loop.runFor(0)).isInstanceOf(BrokenInvariant.class);
  }

  private static JournalRecord record(long partition) {
    return JournalRecord.newBuilder().setPartition(partition).build();
  }
}
