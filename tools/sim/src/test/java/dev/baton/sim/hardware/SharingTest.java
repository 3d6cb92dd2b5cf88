package dev.baton.sim.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How cores, disks and links divide themselves among their users. */
class SharingTest {
  private static final Amounts LIVE = Amounts.of(Purpose.LIVE, 1);
  private static final Amounts COPIES = Amounts.of(Purpose.COPIES, 1);

  private final Timeline timeline = new Realm(Layout.of(1, 0), new Dice(1), null).timeline();
  private final Meter meter = new Meter("a", "resource");
  private final List<Long> endsMs = new ArrayList<>();

  @Test
  void threadsShareCoresEquallyAndNoneGetsMoreThanOne() {
    var cores = new TimeShared(timeline, meter, 1);
    cores.setCapacity(1.5);
    cores.use(30_000, 1, LIVE, () -> endsMs.add(timeline.nowMs()));
    cores.use(90_000, 1, COPIES, () -> endsMs.add(timeline.nowMs()));
    timeline.runFor(100);
    assertThat(endsMs).containsExactly(40L, 100L);
    assertThat(meter.read(100_000)).hasToString("a resource 80% (copies 75, live writes 25)");
  }

  @Test
  void whatAHeavyThreadCannotUseGoesToALightOne() {
    var cores = new TimeShared(timeline, meter, 1);
    cores.setCapacity(1.5);
    cores.use(40_000, 1, LIVE, () -> endsMs.add(timeline.nowMs()));
    cores.use(30_000, 0.1, COPIES, () -> endsMs.add(timeline.nowMs()));
    timeline.runFor(100);
    assertThat(endsMs).containsExactly(40L, 50L);
  }

  @Test
  void aStreamDeliversEverythingInOrderThroughAQueueThatDrops() {
    Bottleneck link = link();
    TcpStream stream = over(link);
    var arrived = new ArrayList<Integer>();
    IntStream.range(0, 1_000).forEach(i -> stream.send(10_000, LIVE, () -> arrived.add(i)));
    timeline.runUntil(() -> arrived.size() == 1_000, 60_000);
    assertThat(arrived).isSorted().hasSize(1_000);
    assertThat(link.drops()).isPositive();
    assertThat(timeline.nowMs()).isBetween(10_000L, 12_000L);
  }

  @Test
  void oneStreamAmongFiveGetsAboutAFifthOfAFullLink() {
    Bottleneck link = link();
    over(link).send(1L << 30, LIVE, () -> {});
    IntStream.range(0, 4).forEach(_ -> over(link).send(1L << 30, COPIES, () -> {}));
    timeline.runFor(60_000);
    Meter.Reading reading = meter.read(60_000_000);
    assertThat(reading.busy()).isGreaterThan(0.95);
    assertThat(reading.spent().shareOf(Purpose.LIVE::equals)).isCloseTo(0.2, withinPercentage(30));
  }

  private Bottleneck link() {
    var link = new Bottleneck(timeline, meter, 80_000);
    link.limit(Double.POSITIVE_INFINITY, 1e6);
    return link;
  }

  private TcpStream over(Bottleneck link) {
    return new TcpStream(timeline, new TcpStream.Way(List.of(link), List.of(), 40_000, 1_434), 1);
  }
}
