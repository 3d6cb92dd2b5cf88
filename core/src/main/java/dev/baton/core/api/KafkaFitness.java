package dev.baton.core.api;

import java.util.List;

/**
 * What stands against adopting a Kafka cluster, as far as that can be told without a realm.
 *
 * @param unchecked what was left out, each with the reason
 * @param listeners the lines of a node's config that give it listeners like Kafka's
 */
public record KafkaFitness(
    List<MovePlan.Check> checks, List<String> unchecked, List<String> listeners) {}
