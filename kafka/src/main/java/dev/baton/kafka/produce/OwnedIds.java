package dev.baton.kafka.produce;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Replies;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import java.util.function.Consumer;

/** Takes a batch to its partition under an id that its user may use: see {@link ProducerOwners}. */
record OwnedIds(Mirror mirror) {
  /**
   * Its producer may have gone on under another user's name. Told "out of sequence", it would send
   * again under new numbers what its former self may have stored.
   */
  private static final Reply CANNOT_CONTINUE =
      Replies.of(
          Status.MAY_BE_STORED,
          "another user has written here with this producer id, so it must start a new epoch");

  int ownerOf(Client client) {
    Client.Login login = client.login();
    return login == null || mirror.catalog().featureLevel() < FeatureLevel.OWNED_PRODUCERS
        ? ProducerOwners.NONE
        : login.owner();
  }

  /** Looks in the log for the first copy of a batch that is presumed to be a retry. */
  interface Search {
    void find(Reply presumed, Consumer<Reply> done);
  }

  /** Asks whether a batch is stored. That stores nothing, so it needs no search. */
  void findRetry(PartitionId partition, Request request, Consumer<Reply> done) {
    call(partition, request, (presumed, then) -> then.accept(presumed), done);
  }

  void call(PartitionId partition, Request request, Search search, Consumer<Reply> done) {
    Records batch =
        request.hasFindRetry() ? request.getFindRetry() : request.getWrite().getRecords();
    if (batch.getOwner() == ProducerOwners.NONE || batch.hasTransactional()) {
      mirror.call(partition, request, done);
    } else if (SplitBatches.isStandIn(batch.getProducerId())) {
      // No node gives such an id out, and it may be another user's stand-in.
      callAsStandIn(partition, request, done);
    } else {
      mirror.call(
          partition,
          request,
          reply -> {
            if (!reply.getHasOtherOwner()) {
              done.accept(reply);
            } else if (reply.getPresumedRetry()) {
              search.find(
                  reply.toBuilder().clearStatus().clearReason().setOffset(-1).build(),
                  found -> callAsStandInIfNew(found, partition, request, done));
            } else {
              callAsStandIn(partition, request, done);
            }
          });
    }
  }

  private void callAsStandInIfNew(
      Reply found, PartitionId partition, Request request, Consumer<Reply> done) {
    boolean isAbsent = Replies.isOk(found) && found.getOffset() < 0;
    if (isAbsent || found.getStatus() == Status.OUT_OF_SEQUENCE) {
      callAsStandIn(partition, request, done);
    } else {
      done.accept(found);
    }
  }

  private void callAsStandIn(PartitionId partition, Request request, Consumer<Reply> done) {
    Request.Builder again = request.toBuilder();
    Records.Builder batch =
        again.hasFindRetry()
            ? again.getFindRetryBuilder()
            : again.getWriteBuilder().getRecordsBuilder();
    if (!SplitBatches.isStandIn(batch.getProducerId())) {
      batch.setStandsFor(batch.getProducerId());
    }
    batch.setProducerId(ProducerOwners.standIn(batch.getProducerId(), batch.getOwner()));
    mirror.call(
        partition,
        again.build(),
        reply ->
            done.accept(reply.getStatus() == Status.OUT_OF_SEQUENCE ? CANNOT_CONTINUE : reply));
  }
}
