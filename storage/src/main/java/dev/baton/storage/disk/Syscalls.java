package dev.baton.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The calls of Linux that the JDK does not offer. */
final class Syscalls {
  // The flags of sync_file_range.
  static final int WAIT_BEFORE = 1;
  static final int WRITE = 2;
  static final int WAIT_AFTER = 4;

  private static final int MADV_HUGEPAGE = 14;
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;

  private static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT);
  private static final MethodHandle SYNCFS = link("syncfs", JAVA_INT);
  private static final MethodHandle MEMALIGN =
      link("posix_memalign", ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = link("free", ADDRESS);
  private static final MethodHandle MADVISE = link("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SYNC_FILE_RANGE =
      link("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private interface Call {
    int make(Arena arena, MemorySegment errno) throws Throwable;
  }

  private Syscalls() {}

  static int open(Path file) throws IOException {
    return checked(
        "open",
        file,
        (arena, errno) ->
            (int)
                OPEN.invokeExact(
                    errno, arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC));
  }

  /** Nothing is written through these descriptors, so there is no failure to report. */
  static void close(int descriptor) {
    var _ = result((_, errno) -> (int) CLOSE.invokeExact(errno, descriptor));
  }

  static void syncfs(int descriptor, Path folder) throws IOException {
    checked("sync", folder, (_, errno) -> (int) SYNCFS.invokeExact(errno, descriptor));
  }

  static void syncFileRange(int descriptor, long from, long bytes, int flags, Path file)
      throws IOException {
    checked(
        "write",
        file,
        (_, errno) -> (int) SYNC_FILE_RANGE.invokeExact(errno, descriptor, from, bytes, flags));
  }

  /**
   * The JDK would zero the memory, and so map it in small pages before any advice could be given.
   */
  @SuppressWarnings("restricted")
  static MemorySegment allocateInHugePages(long bytes, long pageBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment start = arena.allocate(ADDRESS);
      if (result((_, errno) -> (int) MEMALIGN.invokeExact(errno, start, pageBytes, bytes)) != 0) {
        throw new OutOfMemoryError("cannot allocate " + bytes + " bytes of native memory");
      }
      MemorySegment memory =
          start.get(ADDRESS, 0).reinterpret(bytes, Arena.ofAuto(), Syscalls::free);
      // A refusal costs only speed.
      var _ = result((_, errno) -> (int) MADVISE.invokeExact(errno, memory, bytes, MADV_HUGEPAGE));
      return memory;
    }
  }

  private static void free(MemorySegment memory) {
    var _ = result((_, errno) -> (int) FREE.invokeExact(errno, memory));
  }

  private static int checked(String verb, Path file, Call call) throws IOException {
    int result = result(call);
    if (result < 0) {
      throw new DiskFailedException(verb, file, -result);
    }
    return result;
  }

  /** What the call returns, or minus its errno. */
  private static int result(Call call) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      int result = call.make(arena, errno);
      return result >= 0 ? result : -errno.get(JAVA_INT, 0);
    } catch (Throwable bug) {
      throw new IllegalStateException(bug);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, arguments),
        Linker.Option.captureCallState("errno"));
  }
}
