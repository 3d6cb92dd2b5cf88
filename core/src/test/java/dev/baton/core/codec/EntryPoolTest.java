package dev.baton.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EntryPoolTest {
  private record Kept(long handle, Entry entry) {}

  /** Its chunks may take 256 KiB. */
  private final EntryPool pool = new EntryPool(128 << 10);

  private final Random random = new Random(1);

  @Test
  void entriesStayIntactWhileOthersComeAndGoBeyondTheChunksLimit() {
    List<Kept> kept = new ArrayList<>();
    for (int step = 0; step < 40_000; step++) {
      // The pool fills to several times that limit, and empties again.
      boolean grows = step / 2_500 % 2 == 0;
      if (kept.isEmpty() || random.nextInt(10) < (grows ? 6 : 3)) {
        int bytes = random.nextInt(5_000);
        kept.add(random.nextBoolean() ? copy(bytes) : encode(bytes));
      } else {
        giveBack(kept.remove(random.nextInt(kept.size())));
      }
    }
    kept.forEach(this::giveBack);

    assertThat(pool.bytesInUse()).isZero();
  }

  @Test
  void steadyEntriesShareAFewArrays() {
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Kept> kept = new ArrayList<>();
    for (int step = 0; step < 10_000; step++) {
      kept.add(step % 2 == 0 ? copy(600) : encode(600));
      arrays.add(pool.read(kept.getLast().handle()).records().bytes());
      if (kept.size() > 150) {
        giveBack(kept.removeFirst());
      }
    }

    assertThat(arrays).hasSize(3);
  }

  private Kept copy(int payloadBytes) {
    Entry entry = entry(payloadBytes);
    return new Kept(pool.copy(EncodedEntry.of(entry)), entry);
  }

  private Kept encode(int payloadBytes) {
    Entry entry = entry(payloadBytes);
    var blank = new Stamp(0, 0, Stamp.ABSENT, 0, Stamp.ABSENT);
    return new Kept(pool.encode(0, 0, entry.getRecords(), blank), entry);
  }

  private Entry entry(int payloadBytes) {
    var payload = new byte[payloadBytes];
    random.nextBytes(payload);
    return Entry.newBuilder()
        .setRecords(Records.newBuilder().setPayload(ByteString.copyFrom(payload)))
        .build();
  }

  private void giveBack(Kept kept) {
    assertThat(pool.read(kept.handle()).parse()).isEqualTo(kept.entry());
    pool.giveBack(kept.handle());
  }
}
