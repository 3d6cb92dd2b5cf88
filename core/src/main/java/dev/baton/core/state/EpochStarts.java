package dev.baton.core.state;

import dev.baton.core.proto.EpochStart;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition's leader epochs begin, as in Kafka's leader epoch cache. A consumer checks its
 * position against the end of the epoch in which it last read, and so notices a restored log.
 *
 * <p>An epoch with no records has no entry. Nor has one that is very old, or began below feature
 * level 6. Such an epoch seems to last until the next entry, which never makes a consumer go back.
 */
public final class EpochStarts {
  static final int MAX_EPOCHS = 64;

  private final List<EpochStart> starts;

  EpochStarts(List<EpochStart> starts) {
    this.starts = new ArrayList<>(starts);
  }

  List<EpochStart> all() {
    return starts;
  }

  void begin(int epoch, long offset) {
    starts.removeIf(it -> it.getOffset() >= offset);
    starts.add(EpochStart.newBuilder().setEpoch(epoch).setOffset(offset).build());
    if (starts.size() > MAX_EPOCHS) {
      starts.removeFirst();
    }
  }

  /** The epoch of the last record before an offset, or -1 if that is not known. */
  public int before(long offset) {
    for (int i = starts.size() - 1; i >= 0; i--) {
      if (starts.get(i).getOffset() < offset) {
        return starts.get(i).getEpoch();
      }
    }
    return -1;
  }

  /** The latest known epoch up to this one, or else this one, as Kafka answers. */
  public int floor(int epoch) {
    return starts.stream()
        .mapToInt(EpochStart::getEpoch)
        .filter(it -> it <= epoch)
        .max()
        .orElse(epoch);
  }

  /** Null if the epoch goes on to the log's end. */
  public @Nullable EpochStart after(int epoch) {
    return starts.stream().filter(it -> it.getEpoch() > epoch).findFirst().orElse(null);
  }
}
