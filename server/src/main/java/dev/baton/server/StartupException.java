package dev.baton.server;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node cannot run as it is set up. The message is one line that names the cause. */
public final class StartupException extends IOException {
  private static final long serialVersionUID = 1;

  StartupException(String message) {
    super(oneLine(message));
  }

  StartupException(String attempt, Throwable cause) {
    super(oneLine(attempt + ": " + describe(cause)), cause);
  }

  static StartupException cannotListen(String key, InetSocketAddress address, Throwable cause) {
    return new StartupException(
        "cannot bind " + key + " to " + NetUtil.toSocketAddressString(address), cause);
  }

  /** The message of a file system's exception is often just the path. */
  private static String describe(Throwable cause) {
    @Nullable String message = cause.getMessage();
    return switch (cause) {
      case NoSuchFileException _ -> message + " does not exist";
      case AccessDeniedException _ -> "no permission for " + message;
      case FileAlreadyExistsException _ -> message + " is not a folder";
      case CharacterCodingException _ -> "the text is not UTF-8";
      default -> Objects.requireNonNullElse(message, cause.toString());
    };
  }

  private static String oneLine(String text) {
    return text.replaceAll("\\p{Cntrl}", "?");
  }
}
