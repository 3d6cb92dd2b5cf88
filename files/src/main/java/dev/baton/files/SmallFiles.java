package dev.baton.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads settings, secrets and certificates. */
public final class SmallFiles {
  private static final int MAX_BYTES = 1 << 20;

  private SmallFiles() {}

  /** A UTF-8 file's text, without its byte order mark. A failure names the file and the cause. */
  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder");
    }
    try (InputStream in = Files.newInputStream(file)) {
      return read(in, file.toString());
    } catch (NoSuchFileException e) {
      throw new IOException(file + " does not exist", e);
    } catch (AccessDeniedException e) {
      throw new IOException("no permission for " + file, e);
    }
  }

  public static String read(InputStream in, String name) throws IOException {
    byte[] bytes = in.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new IOException(name + " is larger than " + MAX_BYTES + " bytes");
    }
    String notText = name + " is not UTF-8 text";
    String text;
    try {
      text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IOException(notText, e);
    }
    if (text.contains("\0")) { // UTF-16 without a byte order mark would pass the decoder.
      throw new IOException(notText);
    }
    // Files that were joined with cat have a mark where each of them began.
    return text.replaceAll("(?m)^\uFEFF", "");
  }

  /** Java properties, without the spaces round their values. The last of a repeated name counts. */
  public static Map<String, String> properties(Path file) throws IOException {
    return properties(read(file), file.toString());
  }

  public static Map<String, String> properties(String text, String name) throws IOException {
    var written = new Properties();
    try {
      written.load(new StringReader(text));
    } catch (IllegalArgumentException e) {
      throw new IOException(name + " has a malformed escape; write a backslash as \\\\", e);
    }
    var all = new TreeMap<String, String>();
    written.forEach((key, value) -> all.put(key.toString(), value.toString().strip()));
    return all;
  }
}
