package dev.baton.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** The compact structures answer as plain ones would. */
class CompactRecordTest {
  @Property(tries = 100)
  void theTableActsAsAMap(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NearIndexTable table = new NearIndexTable();
    Map<Integer, Integer> model = new HashMap<>();
    for (int puts = 0; puts < 2_000; puts++) {
      int index = random.nextInt(1_500);
      int near = Math.max(0, index + random.nextInt(-140, 140));
      int value = random.nextInt(10) == 0 ? random.nextInt(Integer.MAX_VALUE) : near;
      table.put(index, value);
      model.put(index, value);
    }
    for (int index = 0; index < 3_000; index++) {
      assertThat(table.get(index)).isEqualTo(model.getOrDefault(index, NearIndexTable.ABSENT));
    }
  }

  @Property
  void readOffsetsActAsASet(@ForAll List<@IntRange(max = 40) Integer> offsets) {
    GroupHistory group = new GroupHistory();
    offsets.forEach(group::read);
    for (int offset = 0; offset < 45; offset++) {
      assertThat(group.hasRead(offset)).isEqualTo(offsets.contains(offset));
    }
  }

  @Property
  void aValueShowsAnyFlippedBit(
      @ForAll long seed, @ForAll @IntRange(min = Payloads.HEADER_BYTES, max = 999) int size) {
    SplittableRandom random = new SplittableRandom(seed);
    Stamp stamp = new Stamp(random.nextInt(), random.nextInt(), random.nextInt(), seed);
    byte[] key = {1, 2};
    byte[] value = Payloads.write(stamp, key, size, random);
    assertThat(Payloads.read(key, value)).isEqualTo(stamp);
    assertThat(Payloads.read(new byte[] {1, 3}, value)).isNull();
    assertThat(Payloads.read(key, new byte[size % Payloads.HEADER_BYTES])).isNull();

    value[random.nextInt(size)] ^= (byte) (1 << random.nextInt(8));
    assertThat(Payloads.read(key, value)).isNull();
  }
}
