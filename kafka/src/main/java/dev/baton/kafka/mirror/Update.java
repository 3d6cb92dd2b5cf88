package dev.baton.kafka.mirror;

import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Route;
import java.util.List;

/**
 * What one turn of the protocol loop has for one client loop.
 *
 * @param number the same for all client loops
 * @param routes those that have changed
 * @param reports what nodes have said of their replicas' history
 * @param events replies and changes of watched partitions, in the order in which they happened
 * @param postedBatchBytes the size of all batches for this client loop, in this update and before
 */
record Update(
    long number,
    CatalogSnapshot catalog,
    NodesSnapshot nodes,
    List<Route> routes,
    List<HistoryReport> reports,
    List<Runnable> events,
    long postedBatchBytes) {}
