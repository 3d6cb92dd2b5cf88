package dev.baton.storage.packs;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.run.Reference;
import dev.baton.storage.run.RunFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The list of the journal's files that one file of references needs. With it a check finds one that
 * is missing or cut short, and reads no reference.
 */
final class Links {
  private static final String SUFFIX = ".links";
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,18})(?:\\.links(?:\\.tmp)?|-(\\d{1,18})\\.batches)");

  private Links() {}

  /** For a link or a list, the number of the file of references that it belongs to. */
  static OptionalLong ownerOf(String name) {
    var parts = NAME.matcher(name);
    return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
  }

  /** The numbers of the journal's files that the links among these names lead to. */
  static Set<Long> journalFilesOf(List<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(parts -> parts.matches() && parts.group(2) != null)
        .map(parts -> Long.parseLong(parts.group(2)))
        .collect(Collectors.toSet());
  }

  /** Zero for a link that is missing. */
  static long sizeOf(Disk folder, RunFile references, long journalFile) throws IOException {
    try (DiskFile file = folder.open(Reference.linkName(references, journalFile))) {
      return file.size();
    } catch (NoSuchFileException missing) {
      return 0;
    }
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
