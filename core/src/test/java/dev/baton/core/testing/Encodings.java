package dev.baton.core.testing;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.baton.core.codec.ProtoWriter;
import java.util.function.Consumer;

/** Reads what is written by hand with the generated classes. */
public final class Encodings {
  private Encodings() {}

  public static <M> M parse(Parser<M> parser, Consumer<ProtoWriter> fields) {
    var out = new ProtoWriter(0);
    fields.accept(out);
    try {
      return parser.parseFrom(out.array(), 0, out.size());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
