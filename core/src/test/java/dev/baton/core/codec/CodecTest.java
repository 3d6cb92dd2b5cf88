package dev.baton.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.testing.Encodings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Holds the hand-written codecs to the generated ones. */
class CodecTest {
  @Property(tries = 500)
  void messagesAreReadAndWrittenAsTheGeneratedClassesDo(@ForAll long seed) {
    Envelope sent = envelope(new Random(seed));
    var echo = new Echo();

    EncodedEnvelope encoded = EncodedEnvelope.of(sent);
    new MessageReader(echo).readAll(sent.getFrom(), encoded);

    assertThat(echo.messages()).isEqualTo(sent.getMessagesList());
    assertThat(encoded.header()).isEqualTo(sent.toBuilder().clearMessages().build());
    assertThat(encoded.copy().parse()).isEqualTo(sent);
    assertThat(encoded.size()).isEqualTo(sent.getSerializedSize());
  }

  @Property(tries = 100)
  void aConnectionParsesANodeStateOnlyWhenItChanges(@ForAll long seed) {
    var random = new Random(seed);
    var reader = new EnvelopeReader();
    for (int step = 0; step < 10; step++) {
      Envelope sent = envelope(random);
      Envelope repeated = sent.toBuilder().setSequence(step).build();

      EncodedEnvelope first = reader.read(sent.toByteArray(), sent.getSerializedSize());
      EncodedEnvelope second = reader.read(repeated.toByteArray(), repeated.getSerializedSize());

      assertThat(first.parse()).isEqualTo(sent);
      assertThat(second.parse()).isEqualTo(repeated);
      assertThat(second.header().getNodeState()).isSameAs(first.header().getNodeState());
    }
  }

  @Property(tries = 500)
  void anEntryKeepsItsContentsWhileThePoolIsReused(@ForAll long seed) {
    var random = new Random(seed);
    var pool = new EntryPool(1 << 20);
    var expected = new ArrayList<Entry>();
    var held = new ArrayList<Long>();
    for (int step = 0; step < 20; step++) {
      Entry entry = new RandomMessages(random).fill(Entry.newBuilder()).build();
      expected.add(entry);
      held.add(random.nextBoolean() ? pool.encode(entry) : pool.copy(EncodedEntry.of(entry)));
      assertThat(pool.read(held.getLast()))
          .extracting(EncodedEntry::leg, EncodedEntry::term, EncodedEntry::body)
          .containsExactly(entry.getLeg(), entry.getTerm(), entry.getBodyCase());
      if (random.nextBoolean()) {
        int gone = random.nextInt(held.size());
        expected.remove(gone);
        pool.giveBack(held.remove(gone));
      }
    }

    assertThat(held.stream().map(handle -> pool.read(handle).parse())).isEqualTo(expected);
    held.forEach(pool::giveBack);
    assertThat(pool.bytesInUse()).isZero();
  }

  @Property(tries = 500)
  void stampedRecordsAreReadAsTheyWereWritten(@ForAll long seed) {
    var random = new Random(seed);
    Records whole = new RandomMessages(random).fill(Records.newBuilder()).build();
    var stamp =
        new Stamp(
            random.nextInt(5),
            whole.getAppendTimeMs(),
            whole.hasClosesChunk() ? whole.getClosesChunk() & Long.MAX_VALUE : Stamp.ABSENT,
            whole.getReceivedBy(),
            whole.hasElapsedMs() ? whole.getElapsedMs() & Long.MAX_VALUE : Stamp.ABSENT);
    Records sent =
        whole.toBuilder()
            .clearAppendTimeMs()
            .clearClosesChunk()
            .clearReceivedBy()
            .clearElapsedMs()
            .build();
    Records.Builder stamped = whole.toBuilder();
    if (whole.hasClosesChunk()) {
      stamped.setClosesChunk(stamp.closesChunk());
    }
    if (whole.hasElapsedMs()) {
      stamped.setElapsedMs(stamp.elapsedMs());
    }

    var pool = new EntryPool(1 << 20);
    EncodedEntry entry = pool.read(pool.encode(3, 7, sent, stamp));

    assertThat(entry.parse())
        .isEqualTo(
            Entry.newBuilder()
                .setLeg(3)
                .setTerm(7)
                .setFeatureLevel(stamp.featureLevel())
                .setRecords(stamped)
                .build());
    assertThat(entry.featureLevel()).isEqualTo(stamp.featureLevel());
    // Only a leader of an earlier release leaves these two in, and the fold passes over them.
    assertThat(generated(entry.records())).isEqualTo(stamped.clearPast().clearTooFar().build());
  }

  @Property(tries = 200)
  void anEnvelopeThatEndsInsideAMessageIsRefused(@ForAll long seed) {
    var random = new Random(seed);
    PeerMessage message =
        PeerMessage.newBuilder()
            .setLeg(1)
            .setAppend(new RandomMessages(random).fill(Append.newBuilder()))
            .build();
    byte[] bytes = Envelope.newBuilder().addMessages(message).build().toByteArray();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new EnvelopeReader().read(bytes, random.nextInt(1, bytes.length)));
  }

  private static Records generated(RecordsView view) {
    Records.Builder records =
        Records.newBuilder()
            .setProducerEpoch(view.producerEpoch)
            .setFirstSequence(view.firstSequence)
            .setCount(view.count)
            .setMaxTimestamp(view.maxTimestamp)
            .setPayload(ByteString.copyFrom(view.bytes(), view.payloadOffset, view.payloadLength))
            .setChecksum(view.checksum)
            .setAppendTimeMs(view.appendTimeMs)
            .addAllScheduled(view.scheduled)
            .setReceivedBy(view.receivedBy)
            .setFingerprint(view.fingerprint)
            .setOwner(view.owner)
            .setAnyQuorum(view.anyQuorum)
            .setSentAfterIndex(view.sentAfterIndex)
            .setPredecessorValue(view.predecessor);
    if (view.hasProducerId) {
      records.setProducerId(view.producerId);
    }
    if (view.closesChunk != Stamp.ABSENT) {
      records.setClosesChunk(view.closesChunk);
    }
    if (view.elapsedMs != Stamp.ABSENT) {
      records.setElapsedMs(view.elapsedMs);
    }
    if (view.hasStandsFor) {
      records.setStandsFor(view.standsFor);
    }
    if (view.transactional != null) {
      records.setTransactional(view.transactional);
    }
    if (view.hasSentTimestamp) {
      records.setSentTimestamp(view.sentTimestamp);
    }
    return records.build();
  }

  private static Envelope envelope(Random random) {
    var messages = new RandomMessages(random);
    Envelope.Builder envelope = messages.fill(Envelope.newBuilder()).clearMessages();
    for (int i = random.nextInt(8); i > 0; i--) {
      PeerMessage.Builder message = messages.fill(PeerMessage.newBuilder());
      switch (random.nextInt(3)) {
        case 0 -> message.setAppend(messages.fill(Append.newBuilder()));
        case 1 -> message.setAck(messages.fill(Ack.newBuilder()));
        default -> {}
      }
      // No route has a negative version.
      if (message.getAck().getWantsSnapshot() < 0) {
        message.getAckBuilder().clearWantsSnapshot();
      }
      envelope.addMessages(message);
    }
    return envelope.build();
  }

  /** Writes each message again by hand, and keeps what the generated parser makes of that. */
  private record Echo(List<PeerMessage> messages) implements MessageReader.Receiver {
    Echo() {
      this(new ArrayList<>());
    }

    @Override
    public void onAppend(Member from, AppendMessage append) {
      messages.add(Encodings.parse(PeerMessage.parser(), append::writeTo));
    }

    @Override
    public void onAck(Member from, AckMessage ack) {
      messages.add(Encodings.parse(PeerMessage.parser(), ack::writeTo));
    }

    @Override
    public void onMessage(Member from, PeerMessage message) {
      assertThat(message.hasAppend() || message.hasAck()).isFalse();
      messages.add(message);
    }
  }
}
