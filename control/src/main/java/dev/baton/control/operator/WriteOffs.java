package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.salvage.LostRecords;
import dev.baton.core.call.Calls;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.WriteOff;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Has a partition give up the records that no disk holds, and keep all that lie around them. */
record WriteOffs(Calls calls, Inquiries inquiries) {
  /** Says whether all have committed. A later round finds whatever is left. */
  void send(List<LostRecords> all, Consumer<Boolean> done) {
    var chunks = new Gather();
    var outcomes = new ArrayList<Boolean>();
    all.forEach(records -> send(records, chunks.<Boolean>part(outcomes::add)));
    chunks.then(() -> done.accept(!outcomes.contains(false)));
  }

  private void send(LostRecords records, Consumer<Boolean> done) {
    var digests = new Gather();
    var kept = new TreeMap<Long, Chunk>();
    for (LostRecords.Kept part : records.kept()) {
      OffsetRange offsetRange = part.offsetRange();
      var chunk =
          Chunk.newBuilder()
              .setFirstOffset(offsetRange.getFrom())
              .setEndOffset(offsetRange.getTo());
      inquiries.poll(
          List.of(part.node()),
          records.key(),
          Inquiry.newBuilder().setDigest(offsetRange),
          HoldingsPoll.PATIENCE_MS,
          digests.part(
              findings ->
                  findings
                      .values()
                      .forEach(
                          it ->
                              kept.put(
                                  offsetRange.getFrom(),
                                  chunk.setDigest(it.getDigest()).build()))));
    }
    digests.then(
        () -> {
          if (kept.size() < records.kept().size()) {
            done.accept(false);
            return;
          }
          var order =
              WriteOff.newBuilder()
                  .setKey(records.key().packed())
                  .setChunk(records.chunk())
                  .addAllKept(kept.values());
          calls.call(
              records.key().owner(),
              Requests.write(
                  Entry.newBuilder().setFeatureLevel(FeatureLevel.FENCES).setWriteOff(order)),
              reply -> done.accept(Replies.isOk(reply)));
        });
  }
}
