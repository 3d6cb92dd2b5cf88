package dev.baton.adopt.envoy;

import java.util.List;

/** What the envoy next asks of Kafka's controller for one partition. */
sealed interface Step {
  /** Kafka's metadata is as it should be, or the next step is the importer's. */
  record Rest() implements Step {}

  /** Nothing can be done until someone removes the cause. */
  record Wait(String cause) implements Step {}

  /** Begins a cut by a reassignment, if the move's pace allows. */
  record Begin(List<Integer> replicas) implements Step {}

  record Reassign(List<Integer> replicas) implements Step {}

  /** Undoes the open reassignment. Kafka refuses if that would leave the ISR empty. */
  record Cancel(String cause) implements Step {}

  /** Makes the first replica the leader. Kafka refuses unless it is in the ISR. */
  record Elect() implements Step {}

  /** Kafka refuses if the partition has changed since it was seen. */
  record SetIsr(List<Integer> isr) implements Step {}
}
