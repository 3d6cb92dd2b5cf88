package dev.baton.bench.check;

import org.jspecify.annotations.Nullable;

/**
 * Retention does not overtake a group. A breach is no loss unless {@link RetentionIsKept} is broken
 * too, but the run can no longer show that those records were stored, so it fails. The other checks
 * leave them out.
 */
final class ReadBeforeExpiry implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Event.Reset(Reader reader, long from, long start) && start > from) {
      return "retention overtook %s, which never got offsets %d to %d"
          .formatted(reader, from, start - 1);
    }
    return null;
  }
}
