package dev.baton.core.call;

import static java.util.Objects.requireNonNull;

import dev.baton.core.leg.Leadership;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.stripe.Step;
import dev.baton.core.stripe.Stripe;
import dev.baton.core.stripe.Stripes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a term's requests to its service through the stripe, and their replies back to the loop.
 */
record StripedService(
    Stripes stripes, Stripe stripe, long partition, Leadership term, Service service)
    implements Service {

  /** Gives the service itself for a partition that is in no stripe. */
  static Service wrap(Stripes stripes, PartitionId partition, Leadership term, Service service) {
    Stripe stripe = stripes.of(partition);
    if (stripe == null) {
      return service;
    }
    var striped = new StripedService(stripes, stripe, partition.packed(), term, service);
    term.whenEnded(striped::returnQueued);
    return striped;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    stripe.add(partition, new Call(request, done), 0);
  }

  /** Left in the queue, they would be passed by later requests that go to the next leader. */
  private void returnQueued() {
    for (Step step : stripe.stepsOf(partition)) {
      if (step instanceof Call) {
        step.tryRun(0);
      }
    }
  }

  private final class Call implements Step, Consumer<Reply>, Runnable {
    private final Request request;
    private final Consumer<Reply> done;
    private boolean started;
    private @Nullable Reply reply;

    Call(Request request, Consumer<Reply> done) {
      this.request = request;
      this.done = done;
    }

    @Override
    public boolean tryRun(long unused) {
      if (started) {
        return true;
      }
      if (stripes.isForked() && !service.takesForked(request)) {
        return false;
      }
      started = true;
      if (term.takesWrites()) {
        service.handle(request, this);
      } else {
        accept(Replies.of(Status.NO_LEADER));
      }
      return true;
    }

    @Override
    public void accept(Reply given) {
      reply = given;
      stripes.onLoop(this);
    }

    @Override
    public void run() {
      done.accept(requireNonNull(reply));
    }
  }
}
