package dev.baton.server.monitor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** An answer that is not JSON. */
@SuppressWarnings("ArrayRecordComponent")
public record Document(String contentType, byte[] bytes) {
  /** The page runs only its own files, so a user's text could not run even if it became markup. */
  public static final String SECURITY_POLICY =
      "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

  /** One of the web page's files, such as {@code /watch.js}. */
  public static Document ofPage(String path) {
    String file = "page" + path;
    String extension = path.substring(path.lastIndexOf('.') + 1);
    String mediaType = "text/" + (extension.equals("js") ? "javascript" : extension);
    try (InputStream stream = requireNonNull(Document.class.getResourceAsStream(file), file)) {
      return new Document(mediaType + "; charset=utf-8", stream.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
