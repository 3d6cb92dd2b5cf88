package dev.baton.faults.rig;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies and damages a node's data folder. Only {@link #fill} suits a node that is running. */
public final class Disks {
  private static final String ROOMY = "size=2g";
  private static final long SLACK_BYTES = 64 << 20;

  private Disks() {}

  /** The kinds of file on a disk, by their names. */
  public enum FileKind {
    IDENTITY("identity"),
    MANIFEST("journal-[^/]*/manifest"),
    JOURNAL("journal-[^/]*/\\d+\\.log"),
    /** Segments, their indexes and packs. */
    STORE("(?!journal-).*/(?!owner$|checkpoint).*");

    private final String pattern;

    FileKind(String pattern) {
      this.pattern = pattern;
    }
  }

  public static void wipe(Node node) throws IOException, InterruptedException {
    Shell.run("find", node.data(), "-mindepth", 1, "-delete");
  }

  public static void delete(Path folder) throws IOException, InterruptedException {
    Shell.run("rm", "-rf", folder);
  }

  public static void backUp(Node node) throws IOException, InterruptedException {
    delete(backup(node));
    Shell.run("cp", "-aT", node.data(), backup(node));
  }

  /** As with a volume's snapshot, the node cannot tell that it has a copy. */
  public static void restore(Node node) throws IOException, InterruptedException {
    wipe(node);
    Shell.run("cp", "-aT", backup(node), node.data());
    Files.deleteIfExists(node.data().resolve("origin"));
  }

  public static Path backup(Node node) {
    return node.folder().resolve("backup");
  }

  public static List<Path> files(Path data, FileKind kind) throws IOException {
    try (Stream<Path> all = Files.walk(data)) {
      return all.filter(Files::isRegularFile)
          .filter(file -> data.relativize(file).toString().matches(kind.pattern))
          .sorted()
          .toList();
    }
  }

  /** The size of a running node's journal, whose files come and go meanwhile. */
  public static long journalBytes(Node node) {
    return children(node.data().toFile())
        .filter(folder -> folder.getName().startsWith("journal-"))
        .flatMap(Disks::children)
        .mapToLong(File::length)
        .sum();
  }

  private static Stream<File> children(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
  }

  /** Flips a bit of a byte that is not zero, and so was written. Returns that byte's position. */
  public static Optional<Integer> flipBit(Path file, RandomGenerator random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    long written = IntStream.range(0, bytes.length).filter(at -> bytes[at] != 0).count();
    if (written == 0) {
      return Optional.empty();
    }
    int position =
        IntStream.range(0, bytes.length)
            .filter(at -> bytes[at] != 0)
            .skip(random.nextLong(written))
            .findFirst()
            .orElseThrow();
    bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    Files.write(file, bytes);
    return Optional.of(position);
  }

  /** Moves the data to a file system of its own, in memory, which {@link #fill} needs. */
  public static void mount(Node node) throws IOException, InterruptedException {
    backUp(node);
    Shell.run("mount", "-t", "tmpfs", "-o", ROOMY, "tmpfs", node.data());
    restore(node);
  }

  /** Like {@link #mount}, for a node that is stopped, with a disk of this size. */
  public static void mount(Node node, long bytes) throws IOException, InterruptedException {
    mount(node);
    Shell.run("mount", "-o", "remount,size=" + bytes, node.data());
  }

  /** Undoes {@link #mount}, and keeps the data. */
  public static void unmount(Node node) throws IOException, InterruptedException {
    backUp(node);
    Shell.run("umount", node.data());
    restore(node);
  }

  /** Uses up a mounted disk with a nameless file, until the result is closed. */
  public static AutoCloseable fill(Node node) throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(node.data());
    if (!store.type().equals("tmpfs") || store.equals(Files.getFileStore(node.folder()))) {
      throw new Broken(node.data() + " is not a disk of the suite's own");
    }
    long usedBytes = store.getTotalSpace() - store.getUnallocatedSpace();
    Shell.run("mount", "-o", "remount,size=" + (usedBytes + SLACK_BYTES), node.data());
    Closeable filler = occupy(node.data().resolve("filler"));
    return () -> {
      filler.close();
      Shell.run("mount", "-o", "remount," + ROOMY, node.data());
    };
  }

  private static FileChannel occupy(Path file) throws IOException {
    FileChannel filler = FileChannel.open(file, CREATE_NEW, WRITE, DELETE_ON_CLOSE);
    ByteBuffer block = ByteBuffer.allocate(1 << 20);
    try {
      while (true) {
        filler.write(block.clear());
      }
    } catch (IOException full) {
      return filler;
    }
  }
}
