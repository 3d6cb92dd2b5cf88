package dev.baton.core.model;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Takes the CRC-32C of a {@link ByteString} where its bytes lie. Given the string's read-only
 * buffer, the JDK would copy them through a new array.
 */
final class ChecksumOutput extends ByteOutput {
  private final CRC32C crc = new CRC32C();

  static int of(ByteString bytes) {
    var output = new ChecksumOutput();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return (int) output.crc.getValue();
  }

  @Override
  public void write(byte value) {
    crc.update(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    crc.update(bytes, offset, length);
  }

  @Override
  public void write(ByteBuffer bytes) {
    crc.update(bytes);
  }

  @Override
  public void writeLazy(byte[] bytes, int offset, int length) {
    write(bytes, offset, length);
  }

  @Override
  public void writeLazy(ByteBuffer bytes) {
    write(bytes);
  }
}
