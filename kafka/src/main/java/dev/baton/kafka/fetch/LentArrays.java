package dev.baton.kafka.fetch;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The arrays that hold the payloads that one answer needs from the store, from the protocol loop's
 * read until the client's loop has written them. The two loops share the pool, under its lock.
 */
final class LentArrays implements IntFunction<byte[]> {
  private final WriterPool pool;
  private final List<ProtoWriter> lent = new ArrayList<>();

  LentArrays(WriterPool pool) {
    this.pool = pool;
  }

  @Override
  public byte[] apply(int bytes) {
    synchronized (pool) {
      lent.add(pool.take(bytes));
    }
    return lent.getLast().array();
  }

  void giveBack() {
    if (lent.isEmpty()) {
      return;
    }
    synchronized (pool) {
      for (int i = 0; i < lent.size(); i++) {
        pool.giveBack(lent.get(i));
      }
    }
    lent.clear();
  }
}
