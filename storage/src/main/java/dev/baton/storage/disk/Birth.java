package dev.baton.storage.disk;

/**
 * Times of creation, since the epoch.
 *
 * @param placeMs of what outlasts the file's folder: the one above, or itself if it is mounted
 */
public record Birth(long placeMs, long fileMs) {
  public static final Birth UNKNOWN = new Birth(-1, -1);

  /** Whether this is another file than that one, in the same place. */
  public boolean isCopyInPlaceOf(Birth original) {
    return placeMs == original.placeMs && fileMs != original.fileMs;
  }
}
