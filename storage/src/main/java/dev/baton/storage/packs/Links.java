package dev.baton.storage.packs;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.run.Reference;
import dev.baton.storage.run.RunFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.regex.Pattern;

/**
 * The list of the journal's files that one file of references needs. With it a check finds one that
 * is missing or cut short, and reads no reference.
 */
final class Links {
  private static final String SUFFIX = ".links";
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,18})(?:\\.links(?:\\.tmp)?|-\\d{1,18}\\.batches)");

  private Links() {}

  /** For a link or a list, the number of the file of references that it belongs to. */
  static OptionalLong ownerOf(String name) {
    var parts = NAME.matcher(name);
    return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
  }

  /** Makes the list durable, and the links too. Gives its name. */
  static String save(Disk folder, RunFile references, SortedMap<Long, Long> endByFile)
      throws IOException {
    var fields = ByteBuffer.allocate(endByFile.size() * 2 * Long.BYTES);
    for (Map.Entry<Long, Long> link : endByFile.entrySet()) {
      fields.putLong(link.getKey()).putLong(link.getValue());
    }
    FileKind.save(folder, references.number() + SUFFIX, FileKind.LINKS.header(fields.flip()));
    return references.number() + SUFFIX;
  }

  static Optional<String> findDamage(Disk folder, RunFile references) throws IOException {
    String list = references.number() + SUFFIX;
    ByteBuffer fields = FileKind.LINKS.loadIfSound(folder, list).orElse(null);
    if (fields == null) {
      return Optional.of("file " + list + " is damaged or missing");
    }
    while (fields.hasRemaining()) {
      String name = Reference.linkName(references, fields.getLong());
      try (DiskFile file = folder.open(name)) {
        if (file.size() < fields.getLong()) {
          return Optional.of("file " + name + " has been cut short");
        }
      } catch (NoSuchFileException missing) {
        return Optional.of("file " + name + " is missing");
      }
    }
    return Optional.empty();
  }
}
