package dev.baton.groups.request;

import dev.baton.core.api.Sender;

/**
 * What the port knows of one request.
 *
 * @param sparedMs for how long after a change of coordinator the client's heartbeats are forwarded,
 *     as the port has a better way to shed it
 */
public record Asker(Sender sender, long sparedMs, AnswerRoom room) {}
