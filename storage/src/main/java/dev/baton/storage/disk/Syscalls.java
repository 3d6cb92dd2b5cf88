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

  // The advice of madvise.
  static final int DROP_PAGES = 4;
  static final int HUGE_PAGES = 14;

  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;

  private static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT);
  private static final MethodHandle SYNCFS = link("syncfs", JAVA_INT);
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

  /** A refusal costs only speed. */
  static void madvise(MemorySegment pages, int advice) {
    var _ = result((_, errno) -> (int) MADVISE.invokeExact(errno, pages, pages.byteSize(), advice));
  }

  private static int checked(String verb, Path file, Call call) throws IOException {
    int result = result(call);
    if (result < 0) {
      throw new IOException("cannot %s %s: errno %d".formatted(verb, file, -result));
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
