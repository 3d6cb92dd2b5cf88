package dev.baton.core.stripe;

/** Work on one partition that waits in its {@link Stripe}. */
public interface Step {
  /**
   * Does the work, if it can.
   *
   * @param argument as it was queued, so that one instance can stand for many steps
   * @return false, having changed nothing, if the loop is forked and the work needs it alone
   */
  boolean tryRun(long argument);
}
