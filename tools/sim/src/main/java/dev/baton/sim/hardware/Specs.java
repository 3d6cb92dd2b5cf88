package dev.baton.sim.hardware;

import dev.baton.core.port.Scale;

/**
 * What a realm runs on, at full scale. Rates are for a second, and may be infinite.
 *
 * @param cores of a host, beside those that its network takes
 * @param oneCpu whether all nodes share so many cores
 * @param oneDisk whether all nodes share one disk of that rate
 * @param journalWeight a journal's share of a busy disk, against that of each other thread
 * @param packets of a host, each way. Clients' hosts have as many
 * @param sharedHosts whether each target shares the host of a source, as far as there are any
 * @param linkMegabytes between the clusters, each way. Clients are beside the source
 */
public record Specs(
    Scale scale,
    double cores,
    boolean oneCpu,
    int clientLoops,
    double diskMegabytes,
    boolean oneDisk,
    double journalWeight,
    double packets,
    boolean sharedHosts,
    int clientHosts,
    double linkMegabytes,
    long roundTripMicros,
    long linkRoundTripMicros) {}
