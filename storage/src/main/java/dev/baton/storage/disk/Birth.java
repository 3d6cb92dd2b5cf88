package dev.baton.storage.disk;

/**
 * Where and when a file was created.
 *
 * @param place the {@link Place} of its folder
 * @param fileMs since the epoch
 */
public record Birth(long place, long fileMs) {
  public static final Birth UNKNOWN = new Birth(-1, -1);

  /** Whether this is another file than that one, in the same place. */
  public boolean isCopyInPlaceOf(Birth original) {
    return place == original.place && fileMs != original.fileMs;
  }
}
