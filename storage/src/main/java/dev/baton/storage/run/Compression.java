package dev.baton.storage.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.baton.storage.disk.Scratch;
import java.nio.ByteBuffer;

/** A thread's zstd. Making a context costs more than a small block does, so it is kept. */
final class Compression {
  private static final int LEVEL = 1;
  private static final ThreadLocal<Compression> OF_THREAD =
      ThreadLocal.withInitial(Compression::new);

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
  private final ZstdDecompressCtx expander = new ZstdDecompressCtx();
  private final Scratch compressed = new Scratch();
  private final Scratch expanded = new Scratch();

  private Compression() {}

  static Compression ofThisThread() {
    return OF_THREAD.get();
  }

  /** Replaces a native buffer's bytes, and lowers its limit, if that makes them fewer. */
  void compressInPlace(ByteBuffer body) {
    ByteBuffer out = compressed.take((int) Zstd.compressBound(body.limit()));
    int bytes = compressor.compressDirectByteBuffer(out, 0, out.limit(), body, 0, body.limit());
    if (bytes < body.limit()) {
      body.put(0, out, 0, bytes).limit(bytes);
    }
  }

  /** The result lasts until the thread expands another body. */
  ByteBuffer expand(ByteBuffer body, int plainBytes) {
    ByteBuffer plain = expanded.take(plainBytes);
    ByteBuffer in =
        body.isDirect() ? body : compressed.take(body.limit()).put(0, body, 0, body.limit());
    expander.decompressDirectByteBuffer(plain, 0, plainBytes, in, 0, body.limit());
    return plain;
  }
}
