package dev.baton.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.MessageToMessageDecoder;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class EnvelopeCodecTest {
  private final EnvelopeCodec codec = new EnvelopeCodec();

  /** An envelope that carries this many random bytes. */
  static Envelope carrying(int bytes) {
    byte[] payload = new byte[bytes];
    new SplittableRandom(bytes).nextBytes(payload);
    var request = Request.newBuilder().setGroup(ByteString.copyFrom(payload));
    return Envelope.newBuilder()
        .addMessages(PeerMessage.newBuilder().setCall(Call.newBuilder().setRequest(request)))
        .build();
  }

  @Property(tries = 200)
  void envelopesSurviveAnySplitOfTheStream(
      @ForAll @Size(max = 6) List<@IntRange(max = 300_000) Integer> sizes, @ForAll long seed) {
    List<Envelope> sent =
        sizes.stream().map(n -> n == 0 ? Envelope.getDefaultInstance() : carrying(n)).toList();
    ByteBuf stream = encode(sent);
    var channel = decoder();
    var random = new SplittableRandom(seed);

    while (stream.isReadable()) {
      int piece = 1 + random.nextInt(1 << random.nextInt(20));
      channel.writeInbound(stream.readBytes(Math.min(piece, stream.readableBytes())));
    }

    assertThat(channel.inboundMessages()).containsExactlyElementsOf(sent);
  }

  @Property(tries = 300)
  void nothingIsDeliveredFromAFlippedBitOn(@ForAll @IntRange(max = 8 * 100) int bit) {
    ByteBuf stream = encode(List.of(carrying(100), carrying(5)));
    stream.setByte(bit / 8, stream.getByte(bit / 8) ^ (1 << (bit % 8)));
    var channel = decoder();

    channel.pipeline().fireChannelRead(stream);

    assertThat(channel.inboundMessages()).isEmpty();
    close(channel);
  }

  @Property(tries = 200)
  void aStreamOfNoiseDeliversNothingAndTakesLittleMemory(
      @ForAll @IntRange(min = 1, max = EnvelopeCodec.MAX_BODY_BYTES) int length,
      @ForAll byte[] noise) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var channel = decoder();
    long before = threads.getCurrentThreadAllocatedBytes();

    channel
        .pipeline()
        .fireChannelRead(Unpooled.buffer().writeInt(length).writeInt(7).writeBytes(noise));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    assertThat(channel.inboundMessages()).isEmpty();
    close(channel);
  }

  @Test
  void aVeryLargeEnvelopeArrivesInPieces() {
    Envelope sent = carrying(20 << 20);
    ByteBuf stream = encode(List.of(sent, carrying(5)));
    var channel = decoder();

    while (stream.isReadable()) {
      channel.writeInbound(stream.readBytes(Math.min(100_000, stream.readableBytes())));
    }

    assertThat(channel.inboundMessages()).containsExactly(sent, carrying(5));
  }

  @Test
  void anOversizedFrameIsRefusedByItsHeader() {
    var channel = decoder();
    ByteBuf header = Unpooled.buffer().writeInt(EnvelopeCodec.MAX_BODY_BYTES + 1).writeInt(0);

    assertThatThrownBy(() -> channel.writeInbound(header))
        .isInstanceOf(PeerException.class)
        .hasMessageContaining("larger than");
  }

  /** Frees the unfinished frame, as the end of a real connection does. */
  private static void close(EmbeddedChannel channel) {
    channel.pipeline().remove(FrameDecoder.class);
  }

  private ByteBuf encode(List<Envelope> envelopes) {
    ByteBuf stream = Unpooled.buffer();
    for (Envelope envelope : envelopes) {
      ByteBuf frame = codec.encode(EncodedEnvelope.of(envelope), UnpooledByteBufAllocator.DEFAULT);
      stream.writeBytes(frame);
      frame.release();
    }
    return stream;
  }

  private EmbeddedChannel decoder() {
    var keeper =
        new MessageToMessageDecoder<Frame>() {
          @Override
          protected void decode(ChannelHandlerContext context, Frame frame, List<Object> out) {
            out.add(frame.envelope().parse());
            frame.release();
          }
        };
    return new EmbeddedChannel(new FrameDecoder(codec), keeper);
  }
}
