package dev.baton.cli.console;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** A command could not do its job. The message is one line that names the cause. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public Failure(String cause) {
    super(cause);
  }

  public static void require(boolean holds, String cause) {
    if (!holds) {
      throw new Failure(cause);
    }
  }

  /** Any exception as one line. The file system's exceptions name only the file by themselves. */
  public static String describe(Throwable error) {
    String message = error.getMessage() == null ? error.toString() : error.getMessage();
    String line =
        switch (error) {
          case NoSuchFileException _ -> message + " does not exist";
          case AccessDeniedException _ -> message + ": permission denied";
          case FileAlreadyExistsException _ -> message + " is in the way";
          case NotDirectoryException _ -> message + " is not a folder";
          default -> message;
        };
    return line.strip().replaceAll("\\s*\\R\\s*", " ");
  }
}
