package dev.baton.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;

/** Names where a folder lies, by something that outlasts it. */
public final class Place {
  private Place() {}

  /**
   * That is the volume if the folder is mounted, and else the folder above. Machines from one image
   * have the same time for that, so the machine's id counts too, if it has one.
   */
  public static long of(Path dir, Path machineId) throws IOException {
    Path folder = dir.toRealPath();
    Path above = folder.resolve("..");
    if (!Files.getAttribute(above, "unix:dev").equals(Files.getAttribute(folder, "unix:dev"))) {
      return createdMs(folder);
    }
    boolean hasId = Files.isRegularFile(machineId) && Files.isReadable(machineId);
    return 31 * createdMs(above) + (hasId ? Arrays.hashCode(Files.readAllBytes(machineId)) : 0);
  }

  static long createdMs(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis();
  }
}
