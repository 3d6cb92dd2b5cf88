package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.LostRecords;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.Gather;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.WriteOff;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Has a partition give up the records that no disk holds, and keep all that lie around them. */
record WriteOffs(Inquiries inquiries) {
  /**
   * The other chunks were saved from other files, or are left to a later round.
   *
   * @param obstacles why some can be neither saved nor given up yet
   */
  record Outcome(Set<LostRecords> givenUp, List<String> obstacles) {}

  /** Whether files that no replica lists may have its lost records. */
  static boolean needsSearch(Survey.Item item, Inventory inventory) {
    return hasBeenCompacted(item) || !inventory.withStrays(item.id()).isEmpty();
  }

  /** A clause for a list of lost records that have yet to be searched for. */
  static String reservation(boolean needsSearch) {
    return needsSearch
        ? ", unless files that are set aside or from another compaction have them"
        : "";
  }

  void send(IncompleteHistory history, Consumer<Outcome> done) {
    var chunks = new Gather();
    var outcome = new Outcome(new HashSet<>(), new ArrayList<>());
    for (LostRecords records : history.records()) {
      Consumer<Finding> note =
          chunks.part(
              finding -> {
                if (finding.getComplied()) {
                  outcome.givenUp().add(records);
                } else if (finding.hasObstacle()) {
                  outcome
                      .obstacles()
                      .add(history.item().name() + ": " + finding.getObstacle().getCause());
                }
              });
      digest(
          records,
          order ->
              order.ifPresentOrElse(
                  it -> order(history, it, note), () -> note.accept(Finding.getDefaultInstance())));
    }
    chunks.then(() -> done.accept(outcome));
  }

  private void digest(LostRecords records, Consumer<Optional<WriteOff>> done) {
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
    var order = WriteOff.newBuilder().setKey(records.key().packed()).setChunk(records.chunk());
    digests.then(
        () ->
            done.accept(
                kept.size() < records.kept().size()
                    ? Optional.empty()
                    : Optional.of(order.addAllKept(kept.values()).build())));
  }

  private void order(IncompleteHistory history, WriteOff order, Consumer<Finding> done) {
    Survey.Item item = history.item();
    int leader = item.route().getLeader();
    var giveUp = Inquiry.GiveUp.newBuilder().setWriteOff(order).addAllHolders(history.holders());
    inquiries.poll(
        List.of(leader),
        item.id(),
        Inquiry.newBuilder().setGiveUp(giveUp),
        HoldingsPoll.PATIENCE_MS,
        findings -> done.accept(findings.getOrDefault(leader, Finding.getDefaultInstance())));
  }

  private static boolean hasBeenCompacted(Survey.Item item) {
    return CleanupPolicy.compacts(item.topic()) || item.topic().getWasCompacted();
  }
}
